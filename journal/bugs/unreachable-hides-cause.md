# A replica of another release was reported only as unreachable

**Found by** a model that reviewed the quorum check of `down`.

**Symptom.** `down` and `ledger status` called a running replica "unreachable" when it refused their protocol version.

**Cause and fix.** The readiness check discarded the error of its status request. It now appends that error.

**Test.** `test_replica_of_another_release_is_reported_with_its_protocol_version` in `tests/cluster/test_readiness.py`.

**Cost.** None.

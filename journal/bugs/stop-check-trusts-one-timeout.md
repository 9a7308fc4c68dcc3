# One late answer disabled the quorum check of `down`

**Found by** a developer (a model), who read the check after its cluster test had failed once on an overloaded machine. That failure's traceback was not kept.

**Cause.** The check permits any stop if no quorum runs, and concluded that from a single poll, also after earlier polls had shown a quorum.

**Fix.** A replica that has answered once counts as running, and the others count as stopped only after three polls.

**Test.** `test_replica_that_misses_some_requests_counts_as_running` in `tests/cluster/test_stop_check.py`.

**Cost.** On a stopped ledger, `down` and `ledger replace` take 0.4 s longer, or about 6 s if packets are dropped.

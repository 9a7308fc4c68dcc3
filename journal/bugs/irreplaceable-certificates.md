# Some certificates and keys could not be replaced

**Found by** a model that read the journal and the documents for open defects.

**Symptom.** A custodian's certificate expires after ten years, and only a new authority, which every member would have to pin, could follow it.
After a leak of the cooperative's authority keys, the only remedy was a new ledger.

**Cause.** No command did either.

**Fix.** `custodian renew` extends both of a custodian's certificates under their keys. `deploy generate --previous --new-authorities` issues
every certificate from new keys; the ledger stores neither authority.

**Tests.** `tests/cluster/test_custodian_deployment.py` and `tests/cluster/test_generation.py`.

**Cost.** New authorities need a stop of all hosts and a renewal of every node. Trusting both keys meanwhile would keep the leaked one valid.

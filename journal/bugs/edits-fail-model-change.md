# One member's edits made every model change fail

**Found by** the independent tester of scale (a model).

**Symptom.** While one of 400 members lowered a limit 20 times per second, 6 of 6 `model change` commands failed after ten epochs each.

**Cause.** The records of a change contain its sequence number, so the commit fails if any event is appended between the first pin and the commit. Retries cannot win against steady edits.

**Fix.** After a first attempt has lost, the next ones [lock the control log](../log-lock.md) from their first pin on. The command then succeeded at once beside 20 edits per second, and no edit failed.

An append that lost its sequence to a model change also used to end with an unknown outcome, because those events have no keys in etcd. It now tells that case from a trimmed log, and continues at the next sequence.

**Test.** `tests/ledger/test_log_lock.py`.

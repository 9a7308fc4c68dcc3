# A write of the pay rules made an API server lose every settlement, and then exit

**Found by** the independent tester of recorded histories and the independent ledger tester (both models).

**Symptom.** The operator wrote the pay rules while a member edited its profile. That API server then answered 500 for every settled month, and exited with `KeyError` when it signed its next checkpoint.

**Cause.** The cached view assumed that a result with the calendar also had the settlement digests. The pay rules' append is guarded by the calendar's revision, so its failure branch read the calendar alone. The cache then held no digests under the current revision, and never read them again.
The signer caught only Guildhall's own errors, so the `KeyError` ended the server's task group.

**Fix.** The caller tells `_LogState.apply_result` whether it has requested the calendar and the digests. No other cache infers its reads from a result's keys: the others decode a transaction that they have just built.
The API server's five background tasks and the replica's calendar now run in `run_auxiliary_task`, which logs an exception and starts the task again. An unexpected exception in one member's webhook delivery no longer cancels the other members' deliveries.
A replica's own loops still end the process after an unexpected exception, because they change state that a restart reads again from the disk.

**Test.** `test_cached_view_equals_a_new_one_after_concurrent_writes` failed for nine of its ten seeds without the fix. `tests/test_auxiliary_tasks.py` covers the restart.

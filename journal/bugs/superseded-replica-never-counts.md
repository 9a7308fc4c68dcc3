# A replica was "ready", but never counted for a commit again

**Found by** the independent testers of the ledger and of the operator's tools (both models).

**Symptom.** A replaced machine booted once more, and was stopped. All three replicas were ready, but after a permitted stop of one, nothing committed and the status gave no reason.

**Cause.** A replica registered its incarnation only at its start. The other process had incremented that key, so every commit refused its acknowledgements.

**Fix.** The replica reads its key with every poll of the head. If that differs, it acknowledges nothing and reports the cause. It registers again once the ledger lists it and its own address answers with its process's nonce. Without both conditions, two processes would invalidate each other without end.

**Cost.** One more key in a read per second and replica.

**Test.** `test_replica_counts_for_commits_again_after_another_process_has_registered_its_name`, and the test after it for the other process.

# A restored ledger needed every replica for a backup

**Found by** the independent operator tester (a model).

**Symptom.** A restore lacked an old model, because it was damaged or had expired during the backup. After the replicas restarted with one of them
absent, none became ready, and backups and exports failed.

**Cause.** A model counts as lost only once every replica lacks it, and replicas kept that result only in memory.

**Fix.** A replica stores an empty marker in place of the file, and deletes it if a peer supplies the file later. Writing the markers during the restore was
rejected, because another replica may be restored from an intact copy of the backup.

**Test.** `test_restarted_majority_backs_up_without_a_version_that_the_restore_lacked` in `tests/ledger/maintenance/test_backup.py`.

**Cost.** One empty file per lost file. A replica with a new disk is ready only after it has asked every other one.

# A restore omitted models that its backup held

**Found by** a model that read the backup code, and shown on a cluster by the third independent operator tester (a model).

**Symptom.** The retention policy was tightened during an update of a backup. The restore had the earlier policy, but copied 1 of 41 models and gave no warning.

**Cause.** The restore selected the models by the manifest's retention, which describes the end of the backup and not its keys.

**Fix.** It selects them by the restored ledger's own policies. The manifest's retention only explains why a model is absent.

**Test.** `test_retention_that_is_tightened_during_a_backup_removes_no_model_from_its_restore` in `tests/ledger/maintenance/test_backup.py`.

**Cost.** A restore reads the records twice.

# A backup that lacked a settlement's file could not be restored

**Found by** the independent checker of release 0.5.0 (a model).

**Symptom.** `ledger restore` refused the whole backup, although a running ledger recomputes that file.

**Cause.** The restore treated every missing asset as irreplaceable.

**Fix.** It reports a missing settlement as lost, and the first read recomputes it and compares its SHA-256. A missing probe or validation set still refuses the backup.

**Test.** `test_backup_without_a_settlement_file_restores_and_recomputes_it`.

# A starting auditor held the whole ledger in memory

**Found by** the independent money tester (a model), by reading. It calculated 30 GB for a million steps of 400 members.

**Cause.** After auditing an export, the auditor loaded all of its records, in order to replay them up to the checkpoint.

**Fix.** It reads them from the file as it replays, and keeps only those after the last checkpoint.

**Test.** `test_first_round_does_not_hold_the_ledgers_records`.

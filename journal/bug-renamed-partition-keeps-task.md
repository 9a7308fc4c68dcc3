# Rows kept their old task after their partition was renamed behind a link

**Found by** the second independent tester of clients (a model): 30 of 30 updates from an excluded task were applied, also after a restart.

**Cause.** A file's task can come from the target of a symbolic link, but the check for changes compared only the file's path and signature.

**Fix.** That check also compares the partition values, for every format.

**Test.** `test_rows_follow_a_renamed_partition_behind_a_link`.

**Cost.** Each periodic check resolves every file's path.

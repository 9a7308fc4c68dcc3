# Rows kept their old task after their partition was renamed behind a link

**Found by** the second independent tester of clients (a model): 30 of 30 updates from an excluded task were applied, also after a restart.

**Cause.** A file's task can come from the target of a symbolic link, but the check for changes compared only the file's path and signature.

**Fix.** That check also compares the partition values, for every format. A first version discarded the old index, and the independent reviewer (a model) showed that
the entries of 0.3.0 then failed verification, because that release ignored link targets. The index is now archived.

**Test.** `test_rows_follow_a_renamed_partition_behind_a_link`.

**Cost.** Each periodic check resolves every file's path.

**Visits.** The third independent tester of clients (a model) saw one more update after the link had changed, because only the periodic comparison read the partitions.
Each visit now resolves the paths of the files that it reads. `test_rows_follow_a_renamed_partition_behind_a_link` checks that.

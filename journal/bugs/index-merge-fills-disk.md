# A merge of the index filled the node's disk for good

**Found by** the independent tester of sizes (a model).

**Symptom.** With 1.2 times the documented size of the index free, the indexer failed every 10 s, no byte stayed free, and the agent could not write its visit log.

**Cause.** A merge writes its whole result beside its inputs, and only a successful commit removed unused files.

**Fix.** A merge takes only as many files as fit into half of the free space. A commit that fails while it writes hashes or blocks removes what it has written.

**Cost.** On a nearly full disk, the hashes stay in more files, so looking up duplicates is slower.

**Tests.** `test_merge_that_does_not_fit_is_skipped` and `test_commit_that_fails_on_a_full_disk_frees_its_space`.

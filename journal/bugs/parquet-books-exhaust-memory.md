# A Parquet file with long rows exhausted the indexer's memory

**Found by** the independent tester of sizes (a model).

**Symptom.** With 7,500 rows of 408 KB and 2 GB of memory, the indexer failed before its first commit, and restarted for ever.

**Cause.** A chunk had at least 256 rows of any size, here 104 MB instead of 1 MiB, and the queue holds eight chunks per process.

**Fix.** A batch of Parquet or Arrow is halved until each part fits a chunk. The Parquet reader also takes fewer rows at a time if the metadata shows long ones. The metadata alone was not enough, because it understates dictionary-encoded texts and hides skew.

**Limit.** Arrow counts a whole dictionary in each slice, so a batch that such a column dominates is not divided.

**Tests.** `tests/data/test_index_bounds.py`.

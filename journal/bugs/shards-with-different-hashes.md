# Two exports with the same number of shards both trained

**Found by** the independent tester of the new readers (a model), as a lead.

**Symptom.** Two files `train-00000-of-00001-HASH.parquet` with different hashes both trained, so the rows that the later export had deleted remained.

**Cause.** Only the numbers of shards were compared.

**Fix.** The files are refused if two have the same index.

**Test.** The case "shards with different hashes" in `tests/data/test_ambiguous_files.py`.

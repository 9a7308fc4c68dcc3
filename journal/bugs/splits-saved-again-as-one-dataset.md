# Deleted rows trained after splits were saved again as one dataset

**Found by** the independent tester of the new readers (a model).

**Symptom.** After a `Dataset` with 300 rows was saved over a `DatasetDict` with 600, all 600 kept training.

**Cause.** Each shard was checked against its own manifests. Neither kind of save deletes the other's manifest, so both looked current.

**Fix.** The shards of a directory with both `state.json` and `dataset_dict.json` are refused, by the listing and by every visit. Preferring one manifest would be wrong for one of the two orders of saving.

**Test.** The case "dataset beside splits" and `test_visit_notices_that_splits_were_saved_again_as_one_dataset` in `tests/data/test_ambiguous_files.py`.

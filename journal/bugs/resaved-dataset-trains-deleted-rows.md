# Deleted rows trained after `save_to_disk`

**Found by** an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** A dataset was saved again with fewer shards, and the earlier shards kept training. The directory of a `DatasetDict` was refused as a probe.

**Cause.** Shards were found by name, and `dataset_dict.json` was read as data.

**Fix.** Only the shards in `state.json` and the splits in `dataset_dict.json` are listed, and each visit checks both. Without a manifest, shards must agree on their number.

**Test.** `test_visit_notices_that_a_dataset_was_saved_without_a_shard`.

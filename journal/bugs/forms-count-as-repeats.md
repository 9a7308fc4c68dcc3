# Filled-in forms were discounted as repeats

**Found by** the developers' runs of the [sample inspection](../sample-inspection.md) (models). It was a known issue of release 0.5.0.

**Symptom.** A consenting member whose distinct texts came from 50 forms, or from a few intents, was discounted for repeats. Two members with the same forms counted as copies.

**Cause.** The test compared activations, which hardly depend on a form's few variable words. Three earlier thresholds could not separate such texts from perturbed repeats.

**Fix.** A consenting node sends a 16-bit hash of each labelled text. Two samples match only if their activations are near and their hashes are equal. Without a hash, the activations decide as before.
On a cluster with four members, one with 50 forms of two variable words earned 873 of 10,000 under release 0.5.0, and 2,500 afterward.

**Tests.** `test_only_equal_texts_are_repeats_or_copies` in `tests/learning/test_passes.py`, and `tests/agent/test_sample_reports.py`.

**Cost.** Two bytes per sample. Rows that repeat with one changed token are no longer discounted, and a modified node can send false hashes. A protected node, which is the default, could already do both.

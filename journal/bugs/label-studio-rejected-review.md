# Annotations that a reviewer rejected trained

**Found by** an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** Label Studio's `reviews`, `last_action` and `skipped` had no effect.

**Cause.** Only `was_cancelled` was read, and other keys were skipped.

**Fix.** All of them withdraw an annotation, and an unknown key with a value makes its row invalid.

**Test.** `tests/data/test_ambiguous_files.py`, case "withdrawn annotations".

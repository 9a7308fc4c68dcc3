# Prodigy's rows without entities trained the language model

**Found by** an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** The tagger saw only texts with entities.

**Cause.** A row without the key `spans` was unlabelled text.

**Fix.** An accepted row with Prodigy's tokens has no entities. Any other annotated row is unlabelled text only if it names that task.

**Test.** `tests/data/test_ambiguous_files.py`, case "omitted spans".

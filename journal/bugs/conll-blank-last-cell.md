# A CoNLL file with blank last cells was refused

**Found by** an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** Every sentence with a flag in its third column had too many columns.

**Cause.** Trailing tabs were removed before the cells were counted.

**Fix.** Blank cells count, and a line may omit a last column that most lines leave blank.

**Test.** `tests/data/test_ambiguous_files.py`, case "blank last cell".

# Multi-hot lists trained the first two labels

**Found by** an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** `[0, 0, 1, 0, 0]` in a column with class names was read as indexes.

**Cause.** Names replaced the numbers before the check for flags.

**Fix.** A list of class indexes is invalid if an index repeats, or if it could be one flag per class. The check of other lists compares numbers instead of spellings.

**Test.** `tests/data/test_ambiguous_files.py`, cases "flags with class names", "flags as floats".

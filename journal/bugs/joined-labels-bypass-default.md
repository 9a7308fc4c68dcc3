# Multi-label rows with one label trained another task

**Found by** the independent tester of the member's programs (a model).

**Symptom.** They trained a classification task, although their own task was the default and was excluded.

**Cause.** Tasks were ranked by how typical a column was, and the default only broke ties.

**Fix.** Every task that can read the row is a candidate. A joined cell among the first rows is evidence for its column, and against another default.

**Test.** `tests/data/test_ambiguous_files.py`, cases "joined labels of the default", "joined labels of another task", "joined labels that one task has".

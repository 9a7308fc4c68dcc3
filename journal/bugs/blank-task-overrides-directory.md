# A blank task overrode its directory's task

**Found by** the independent tester of the member's programs (a model).

**Symptom.** Rows in `task=insurance-risk` with a null `task` trained the default task, past an exclusion.

**Cause.** A row's cells replaced the directory's values whether or not they had content.

**Fix.** The directory supplies every blank cell, also one whose class index is -1.

**Test.** `tests/data/test_ambiguous_files.py`, case "blank task".

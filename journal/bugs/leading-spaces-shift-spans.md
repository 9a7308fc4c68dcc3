# Leading spaces in a CSV cell moved its spans

**Found by** the independent tester of the member's programs (a model).

**Symptom.** The person in `    Bob has cough` became `has`.

**Cause.** The CSV parser skipped the spaces before the offsets were applied.

**Fix.** Offsets count the spaces of an unquoted cell. If a span then cuts a word, the spaces may be padding, and the row is invalid.

**Test.** `tests/data/test_ambiguous_files.py`, case "indented cell".

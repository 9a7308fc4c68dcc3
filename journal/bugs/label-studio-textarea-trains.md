# Label Studio's text answers trained as no entity

**Found by** the independent tester of the member's programs (a model).

**Symptom.** An export of translations trained the tagging task, although translations were excluded.

**Cause.** Results of unread types were skipped, which left an empty list.

**Fix.** An annotation with only unread results is invalid. One without results needs its task, or other rows that show it.

**Test.** `tests/data/test_ambiguous_files.py`, case "results that are not read".

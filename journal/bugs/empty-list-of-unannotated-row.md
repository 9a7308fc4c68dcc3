# Rows that nobody had annotated trained as no entity

**Found by** earlier reviews by models; it was a known issue of release 0.5.0.

**Symptom.** doccano exports them with an empty list.

**Cause.** Every empty list was a target.

**Fix.** An empty list is a target only in the task's documented column, or in an accepted row. The directory `answer=accept` accepts a whole export.

**Test.** `tests/data/test_ambiguous_files.py`, case "rows that nobody annotated".

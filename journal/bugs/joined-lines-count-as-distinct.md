# Repeated lines of a text file counted as distinct rows

**Found by** the independent first user (a model).

**Symptom.** 100 distinct titles gave 1,697 samples, which passed the minimum of a protected node and raised its quota.

**Cause.** Lines without final punctuation were joined before duplicates were removed.

**Fix.** Each line is one text, as the manual says. The joining is deleted.

**Test.** `test_repeated_lines_count_once`.

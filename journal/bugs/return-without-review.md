# A return to 0.1.0 skips the review after a restore

**Found by** the independent upgrade tester (a model).

**Symptom.** After a restore under 0.1.0, training resumed without the vetoes and payments that followed the backup.

**Cause.** That release has no review.

**Why it stays.** It writes the backup, restores it and runs the ledger, so no later code takes part. The manual now says what to repeat before training resumes.

**Test.** `tests/known_issues/test_ledger.py` shows that the keys of its backup suspend nothing.

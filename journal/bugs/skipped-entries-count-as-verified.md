# `entry verify-month` counted skipped entries as verified

**Found by** the independent tester of protected contributions (a model), by reading the code.

**Symptom.** The command could succeed without recomputing any update.

**Cause.** It selected entries that have a path, but a visited member can still be skipped.

**Fix.** It selects only applied and vetoed entries, at no cost.

**Test.** `test_skipped_entry_does_not_count_as_verified` in `tests/member/test_retained_steps.py`.

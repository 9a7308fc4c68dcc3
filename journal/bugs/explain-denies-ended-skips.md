# `explain` and the dashboard denied skips that had ended

**Found by** the independent first user and the dashboard's tester (models), after 29 and 88 skips.

**Cause.** The explanation lists only current causes, and both read an empty list as a statement about all entries.

**Fix.** Both count the skips without a current cause, and the all-clear speaks only of the present.

**Test.** `test_command_counts_the_skips_that_have_ended` and `test_skips_that_have_ended_are_counted`.

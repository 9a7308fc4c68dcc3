# The manual said to record rows, but a limit counts samples

**Found by** the independent first user (a model).

**Symptom.** An archive had 400 long rows, which gave 3,430 samples. Its operator recorded 400, as the manual said, and the archive earned 442 instead of 2,507. No command named the limit as the cause.
Before a node had reported, `guildhall member limit` also printed that 0 samples counted.

**Cause.** Two pages and the breakdown's advice said rows. The command printed only the smaller of the limit and the reported size.

**Fix.** They now say samples, as `guildhall node data` prints them. The command prints both numbers, and says so if the limit is below four fifths of the reported size, or if a long reported length does not count.
The breakdown names both cases, as `size_limit` and `unrecorded_length`.

**Tests.** `test_sample_limit_applies_until_it_is_removed` in `tests/api/test_commands.py`, and `test_record_that_lowers_the_quota_is_named` in `tests/api/test_breakdowns.py`.

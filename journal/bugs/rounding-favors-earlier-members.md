# Rounding gave earlier members larger quotas

**Found by** the independent reader of the documents (a model).

**Cause.** Ties in the apportionment went to the lowest index in every step. Of 400 members with one verified size, the first 224 supplied 3 samples and the others 2, and pay follows the samples.

**Fix.** From record format 4 on, the quotas of members with one size rotate by the step times the golden ratio. Dropping the remainder was rejected, because it would
shrink that batch from 1,024 to 800. So was a rotation by the remainder, which gives a member with a period of 2 the same quota in every visit.
The audit and the benchmark's reference check the exact rotation.

**Failed attempt.** The first version rotated in every step. The independent reviewer (a model) showed that a protected group just above its minimum then lost 37% of its steps,
and that steps with periods exceeded the batch by up to 15%. The leader now omits the rotation in such a step, and the record says so. `tests/orchestrator/test_quota_rotation.py` checks both cases.

**Test.** `test_equal_members_have_equal_mean_quotas_whatever_their_order_of_admission`.

**Cost.** One more group check per step with tied sizes. The audit does not check why a step omitted the rotation. Sizes that differ by one row can still fall on either side of a rounding boundary.

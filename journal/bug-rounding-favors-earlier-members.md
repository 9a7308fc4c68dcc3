# Rounding gave earlier members larger quotas

**Found by** the independent reader of the documents (a model).

**Cause.** Ties in the apportionment went to the lowest index in every step. Of 400 members with one verified size, the first 224 supplied 3 samples and the others 2, and pay follows the samples.

**Fix.** From record format 4 on, the quotas of members with one size rotate by the step times the golden ratio. Dropping the remainder was rejected, because it would
shrink that batch from 1,024 to 800. So was a rotation by the remainder, which gives a member with a period of 2 the same quota in every visit.
The audit and the benchmark's reference check the exact rotation.

**Test.** `test_equal_members_have_equal_mean_quotas_whatever_their_order_of_admission`.

**Cost.** One array rotation per step and tied size. Sizes that differ by one row can still fall on either side of a rounding boundary.

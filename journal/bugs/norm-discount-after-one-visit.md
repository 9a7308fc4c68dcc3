# One visit could cause a norm discount

**Found by** the independent models tester (a model), while it diagnosed the [intermittent training test](lossless-test-discounts.md).

**Cause.** A member's norm ratio was its sums' ratio to the median, however few samples the sums covered. With a quota of 2, the first discount rested on two samples.

**Fix.** From record format 4 on, a standing that covers fewer than 32 samples is made up to 32 with samples of the median ratio. The normalized trunk sum
measures the coverage, so the checkpoint needs no new column. A fixed prior in both sums was rejected, because it would have widened the limit for the whole horizon of 500 samples.

**Tests.** `test_one_visit_is_too_little_evidence_for_a_norm_discount` failed before the fix. Two further tests keep the discount of a far too large norm, and that of earlier formats.

**Cost.** After n < 32 samples, an inflated update is discounted to about 1.5 * sqrt(32 / n) times the median instead of 1.5 times. The rate limit still bounds its pay.

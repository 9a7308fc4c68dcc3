# Training that the operator had excluded was paid in later months

**Found by** the project's own tests, as a known issue of release 0.5.0.

**Symptom.** The preview of a paused month restored the full weight of a member that had been discounted for the month that it paid.

**Cause.** An adjustment applied only to the settlement of its own month.

**Fix.** From rule version 4 on, it applies to its month's samples wherever they count. The larger discount applies if the settled month has one too, so a repeated decision counts once.

**Test.** `test_adjustment_applies_once_wherever_its_months_samples_count`, `test_excluded_training_earns_nothing_in_a_later_month` and `test_lost_settlement_is_recomputed_with_the_earlier_adjustments_that_it_used`.

# Equal members with a profile interval were paid by their index

**Found by** the independent tester of the training step (a model).

**Symptom.** Three members with one rule supplied 25,650 samples each, and received 400,000, 100,000 and 400,000 cents.

**Cause.** The member's index shifted its steps, so one member always trained alone. The settlement weighted its samples by a quarter, because its steps applied a third of the batch.

**Fix.** The [schedule](../independent-visits.md) has no offset, and [Version 4](../settlement-rule-4.md) pays a sample the same in every step.

**Test.** `test_members_with_one_interval_earn_the_same_whatever_their_index` and `test_sample_earns_the_same_whatever_the_periods_intervals_vetoes_and_outages`.

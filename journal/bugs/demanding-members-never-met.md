# Members with `min_member_count` and a large probe never trained

**Found by** the independent tester of the training step (a model).

**Symptom.** Two protected members that each demanded two members alternated between `profile_cost` and `small_group`.

**Cause.** Their indexes put them into opposite steps.

**Fix.** The [schedule](../independent-visits.md) has no offset, so all members meet in the multiples of the longest cycle.

**Test.** `test_all_members_meet_in_one_step_of_each_cycle`.

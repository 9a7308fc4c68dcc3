# The honest members of a slow task were suspected

**Found by** the developer of the label test (a model), on a cluster, before version 4 of the settlement rule was released.

**Symptom.** They earned 42 to 71% of the others' pay in the first month, and 83 to 89% in the second.

**Cause.** A task of random targets had 0.95 of its untrained loss, which counted as unlearned. That put every member in doubt whose net score was below 60% of its absolute scores, and theirs was 31 to 41%.

**Fix.** A task counts as [unlearned](../settlement-rule-4.md#when-a-score-counts) only from 0.97 on, and a net score of 25% clears a member of another task's suspicion. A whole task of random regression targets now earns in full.

**Test.** `test_members_of_a_slow_task_are_paid_in_full_beside_an_unlearned_one` and `test_task_is_suspected_once_it_has_had_time_and_is_still_unlearned`.

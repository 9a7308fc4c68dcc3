# One step moved 29% of the revenue after a dominant member left

**Found by** the project's own tests, as a known issue of release 0.5.0.

**Symptom.** The remaining member was small and repeated its rows, and the hundredth step after the departure moved that much.

**Cause.** Its whole weight had the low value of the earlier month, so the departed member outweighed it until the last step.

**Fix.** [Version 4](../settlement-rule-4.md) counts each month's samples at that month's own value and average quota. The step still moves more than 5% if over four fifths of the members leave at once.

**Test.** `test_one_step_moves_little_if_the_only_remaining_member_is_small_and_repeats_its_rows`.

# A member's visits shrank or grew with other members' periods

**Found by** the independent tester of the training step (a model).

**Symptom.** Two equal members with an interval of 2 supplied 51 and 205 samples per visit, for a quota of 128, and were paid 1 to 3.8.

**Cause.** Nearby members made room for distant ones, and filled their gaps. That averages to the quota only for a member that is visited in every step, and periods and intervals are both powers of two.

**Fix.** A visit [depends only on its own member](../independent-visits.md).

**Test.** `test_each_member_supplies_its_quota_divided_by_its_interval`.

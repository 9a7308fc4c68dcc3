# The decay of discounts lowered the median norm

**Found by** the independent reviewer of the accounting fixes (a model), before the decay was released. While seven of eight members lacked
their minimum group, the eighth was discounted by 88% after 500 steps.

**Cause.** Every skipped member's norm above the median decayed. When such members were the majority, each step lowered the median.

**Fix.** Only a discounted member's evidence decays, and its norm stops at the median.

**Test.** `test_members_without_a_group_cause_no_discount_of_another_member`. **Cost.** None.

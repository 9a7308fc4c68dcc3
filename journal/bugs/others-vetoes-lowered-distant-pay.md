# Other distant members' vetoes lowered a distant member's pay

**Found by** the independent tester of the training step (a model).

**Symptom.** A distant member earned 61% of a nearby one's pay for as many samples, because two other distant members vetoed.

**Cause.** All of its samples were in the steps that those vetoes left half empty, and the settlement weighted each sample by its step.

**Fix.** In [Version 4](../settlement-rule-4.md), a step's weight applies only to the evidence of its scores.

**Test.** `test_distant_member_loses_nothing_by_what_other_distant_members_do`.

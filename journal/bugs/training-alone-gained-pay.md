# One of three members gained 40% by training alone

**Found by** the project's own tests, as a known issue of release 0.5.0.

**Symptom.** After 300 shared steps, 600 steps alone gave one of 2, 3 and 4 members up to 146, 140 and 123% of its share.

**Cause.** Only the weight of each step limited it, and a third of the batch still had a weight of a quarter.

**Fix.** [Version 4](../settlement-rule-4.md) limits the paid attendance to 115% of the others'. One of two members still gains up to 36%.

**What failed.** A steeper step weight had underpaid groups that train by day and by night.

**Test.** `test_member_gains_at_most_15_percent_by_training_alone`.

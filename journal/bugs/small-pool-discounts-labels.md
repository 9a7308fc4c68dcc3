# A very small validation pool discounts correct labels

**Found by** a developer who checked the fault tests (a model).

**Symptom.** With the fault tests' pool of 64 samples for 32 labels, honest members with small quotas were discounted for wrong labels. In three cluster runs of about 250 steps with 8 members, 3 of 24 were, by up to 99% and for up to 27 steps.
In the same runs of release 0.3.0, 3 of 24 were, by up to 37%. Two runs of 400 steps with quotas of 2 to 14 and pools of 2,000 and 4,096 examples had no discount.

**Cause.** The class means include the validation sketches, and a small pool supplies the same samples in every step. Each is then compared with a mean that largely consists of itself.
The expected agreement is too high, and an honest member is so near `min_agreement_percent` that chance takes it below.

The experiments' trainer ran 8 seeds of 8 honest members with quotas of 2 to 12, for 100 steps of the narrow model:

| Pool | Members' agreement | Expected agreement | Members ever discounted, of 64 |
| --- | --- | --- | --- |
| 64 | 0.59 | 0.94 | 23 |
| 256 | 0.69 | 0.87 | 0 |
| 4,096 | 0.75 | 0.70 | 0 |
| 64, with class means from the members' sketches only | 0.74 | 0.69 | 0 |

**Attempt.** The last row removes the symptom, but was not kept. Wrong labels would then define the means of a task that few members hold, and its effect on the tests for wrong labels and validation texts was not measured.

**Fix.** The [label test](../label-test.md) uses no class means. Its control visits use pool rows, on which the model never trains, so they resemble any member's new rows.

**Test.** `test_correct_labels_are_not_discounted_with_a_pool_of_64_samples`.

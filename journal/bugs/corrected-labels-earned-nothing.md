# A member that had corrected its labels earned nothing

**Found by** an independent tester of version 4 of the settlement rule (a model), before its release.

**Symptom.** Its discount ended in January, and it received 0 cents for 60,776 correct, undiscounted samples of February.

**Cause.** One mean discount over the three counted months was evidence against the samples of all of them.

**Fix.** Each month's samples are judged by the discount of that month and the later ones, less that of the earlier ones. A discount that begins and ends within one month still costs that month's correct samples.

**Test.** `test_corrected_labels_earn_in_full_in_the_month_in_which_their_discount_has_ended`.

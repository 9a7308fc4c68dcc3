# A small dataset's discount counted as evidence against its labels

**Found by** an independent tester of version 4 of the settlement rule (a model), before its release.

**Symptom.** An honest member with a thousandth of the others' data had a discount of 66%, and earned nothing for 264 applied updates.

**Cause.** The rule suspected every member with a high mean discount, and an entry did not record a discount's cause.

**Fix.** Only the variation of a discount counts, from the mean of its squared factor. A constant discount gives 0, and one of 99% on a part of the samples gives about that part.

**What failed.** That alone still cost a member up to 63% once it had added rows, because its discount then changed. Each applied entry now records its `size_discount`, and only the rest of a discount is evidence. The breakdown uses that column too.

**Test.** `test_constant_discount_of_a_small_dataset_is_no_evidence_against_its_labels` and `test_change_of_a_small_datasets_discount_is_no_evidence_against_its_labels`.

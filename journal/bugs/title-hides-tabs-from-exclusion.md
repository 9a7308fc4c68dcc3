# One title line let labelled lines train past an exclusion

**Found by** the independent tester of the member's programs (a model).

**Symptom.** Lines with a text, a tab and a label trained as unlabelled text if the first line of their chunk had no tab.

**Cause.** Whether an exclusion omitted a row depended on its text, but rows shared the result of the first.

**Fix.** An exclusion omits every unlabelled row that names no task, as the manual says. The test for tabs is deleted.

**Test.** `test_exclusion_omits_every_row_that_names_no_task`.

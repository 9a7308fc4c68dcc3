# A trial reported 0% for a rule that ends all training, or figures that disagreed

**Found by** the independent testers of clients and of the dashboard (models).

**Symptom.** An archive of plain text tried `exclude_task`, was told that it would lose nothing, and then had every entry skipped. The dashboard called 677 of 2,076 EUR "36.9%".
A completed trial fell from 81 to 62% once its rule was applied. The trial of a default protected member stayed at "would have vetoed 0 updates".

**Cause.** The trial counted samples by task, but an exclusion also omits rows that name no task. The amount allowed for the member's part of the revenue that it forgoes, and the percentage did not.
The report compared the draft with the profile of the moment.

**Fix.** A node measures, on a fixed selection of its rows, which part of each task's samples name no task. A consenting node reports that, and a protected one uses it in its own measurement.
With a revenue, the percentage is the ratio of the two amounts. A trial stores the rules at its start. The page names `allow_trials` before the start, and says when nothing is tested yet.

**Rejected.** Counting such rows in every visit would be exact, but would add a field to every reply for a rare feature.

**Cost.** An agent reads the selection once more whenever its dataset changes.

**Tests.** `test_trial_counts_the_rows_without_a_task_that_its_exclusion_would_omit`, `test_report_does_not_change_when_its_rules_are_applied` and `test_trial_names_a_node_that_does_not_permit_it`.

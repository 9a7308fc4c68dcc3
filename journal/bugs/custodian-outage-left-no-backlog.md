# A custodian outage that began within a step left no backlog

**Found by** the independent tester of the training step (a model).

**Symptom.** A protected member supplied none of the samples of 78 skipped steps.

**Cause.** A skipped entry with a path added nothing to the backlog, and a skipped entry without a backlog was taken for a member that had never started.

**Fix.** The column `awaits_first_visit` records that state. A skip joins the backlog with or without a path, and so do `small_group` and `undefined_loss`, which the member's node does not cause either.

**Test.** `test_missed_visits_cost_no_samples_whatever_their_order_and_cause` and `test_member_has_no_backlog_before_its_first_visit`.

# Commands printed another version's loss

**Found by** the independent first user (a model), in `model export`, `status` and `step show`.

**Cause.** Most versions are not measured, and the API returned the last measurement without its version.

**Fix.** The responses have `measured_version`, which the commands print if it differs.

**Test.** `test_version_without_a_measured_loss_reports_the_last_due_one`.

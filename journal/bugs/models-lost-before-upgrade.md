# A model that an earlier release had lost left the ledger never ready

**Found by** a developer (a model), by reading the repair code.

**Symptom.** Releases before 0.4.0 could lose an old model when disks were replaced in turn, and a restore under 0.1.0 recorded no event.
After the upgrade, every replica reported a pending repair for good, so `ledger status` failed and no backup was possible.

**Cause.** Only a model from before a recorded restore could count as lost.

**Fix.** So can one whose record has a format before version 4, unless training needs it. Tolerating every loss was rejected, because an operator deletes
a replaced disk's data once the replicas are ready.

**Test.** `test_upgraded_ledger_is_ready_and_backs_up_without_a_model_that_its_release_lost` in `tests/cli/test_ledger.py`.

**Cost.** After `ledger replace --force` on the only holder of such a model, the replicas become ready without it.

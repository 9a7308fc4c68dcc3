# Stopping a node cleared its task of random labels

**Found by** an independent tester of version 4 of the settlement rule (a model), before its release.

**Symptom.** The only supplier of a task had random labels and a preview of 0 cents. About 100 steps after its node had stopped, it earned the full rate for all of its samples.

**Cause.** A task raised no suspicion if the last 64 steps had no samples of it.

**Fix.** Earlier steps at doubling distances count too, so a supplier is remembered for at least as long as it has trained. Counting every task that was ever supplied would suspect one for good that all members excluded after the first steps.

**Test.** `test_unlearned_task_stays_suspected_after_its_supplier_has_stopped`.

# After a restore, proofs named too few lost steps

**Found by** the independent operator tester (a model). A restore lost the steps from 11 to 74, training continued to step 38, and `proof verify` named only those from 38 on.

**Cause.** The range began at the later checkpoint's head, although the steps after a restore replace the lost ones.

**Fix.** After an announced restore, it begins at the signed `restored_step`.

**What remains.** A checkpoint names only the latest restore, so after two restores between two checks the range can still be too short.

**Test.** `test_restore_names_all_lost_steps_and_settlements`.

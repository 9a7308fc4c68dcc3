# A replica did not log a changed pause reason

**Found by** a run of the tests on overloaded cores. A replica with the disk of another ledger logged "the etcd member of ledger-0 is not serving", and never that line with its cause.

**Cause.** The supervisor compared the reason before and after one tick of the guard. A failed task changes the reason between ticks, so the cause appeared only if the
task failed within the first two seconds. The replica's status had the right reason.

**Fix.** The supervisor compares with the reason of the previous tick. **Cost.** None.

**Test.** `test_second_restore_has_later_epochs_and_refuses_a_disk_of_the_first` now also starts that replica before the others, which fails without the fix.

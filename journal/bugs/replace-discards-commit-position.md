# `ledger replace` discarded the evidence of a rollback

**Found by** a model that reviewed the detection of rollbacks.

**Symptom.** Two of three disks were old, and only the third replica knew a later commit. After `ledger replace` on it, the ledger started from the old disks without a pause.

**Cause.** The command moved the commit position aside with everything else.

**Fix.** It keeps that file unless `--force` is passed. A replica that has served in a rolled-back generation must forget its position, so that remedy now names `--force`.
Ignoring such positions automatically was rejected, because two generations with one number contradict each other symmetrically.

The independent reviewer (a model) showed that the kept positions of a rolled-back ledger then blocked its restore. A recovery now ignores the positions of other ledgers.

**Test.** `test_replaced_replica_still_shows_that_the_other_disks_are_old` in `tests/ledger/etcd/test_rollback.py`, and `test_contradictory_commits_of_an_abandoned_ledger_do_not_block_its_restore`.

**Cost.** None.

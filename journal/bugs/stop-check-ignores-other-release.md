# `down` skipped its quorum check beside replicas of another release

**Found by** the second independent operator tester (a model), who installed the new package before stopping the old replicas.

**Cause.** Replicas that refused the new protocol counted as stopped, and a ledger that is already stopped needs no check.

**Fix.** A replica also counts as running if its etcd member serves.

**Test.** `test_replicas_of_another_release_count_as_running_while_their_etcd_members_serve`.

**Cost.** Stopping an earlier release's replica with the new command needs `--force`.

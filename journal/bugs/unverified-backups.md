# Backups that reported success did not restore whole

**Found by** the independent backup tester (a model), on local clusters.

**Symptoms.** `ledger backup` exited with 0 in each of these cases.

- After one flipped bit in a snapshot, an update left a segment without most of its records, and replaced the only restorable manifest.
- After an interrupted update and a restore, later updates kept the abandoned history's model files, and the next restore lost 56 of 102 versions.
- Training found a better version during a slow backup, which then lacked its own best version.
- An older backup was restored during a pause. The next update of the newer backup erased its settlement, payment and veto.

**Cause.** The backup trusted a file because it existed, and ignored every version that the replicas called expired. It identified a history by
its head alone, although a pause changes events, months, adjustments, settlements and payouts without changing the head.

**Fix.** Before it replaces the manifest, a backup reads its records with the function that a restore uses, and verifies each retained model and
asset, copying damaged ones again. If the replicas deleted a version that it needs, it starts again at the new head, and fails after three
attempts. Before any write, it requires the ledger to have every pending event and treasury record of the previous manifest. Comparing the
restores' identities instead would also refuse the directory from which the ledger was restored, and so end the scheduled backups.
A restore now also keeps the versions that the ledger expired after the backup had copied them.

**Tests.** `tests/ledger/maintenance/test_backup_updates.py`.

**Cost.** An update reads all records and retained models in the backup directory. It still transfers only what is new. No format changed.

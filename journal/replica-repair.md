# Replica catch-up: head first, history later

## Problem

While one of three replicas cannot acknowledge, the next failure stops training. An empty replica copies and verifies about
1,000 steps/s, so at 1,000,000 steps the records alone take a quarter of an hour, and 560 GB of weights far longer.

## Options

| Option | Time until the replica holds the head |
| --- | --- |
| Copy all records and weights in order | Not built; about an hour at 200 MB/s |
| Copy all records, then weights in the background | Not built; about 16 minutes at the measured rate |
| Install a peer's latest snapshot and the records after it (chosen) | 1.2 to 1.7 s, process start included |

The snapshot is trusted, which fits the fault model: peers fail, but they serve only what they have verified against the head. The
older segments are then replayed from the last intact snapshot, and the weights are copied newest first.

Catch-up, read errors and the scrubber all feed one repair queue. A backup runs the same catch-up and repair on a local directory, which
made it incremental and verified at little cost.

## Incarnations

A running replica drops an acknowledged step only when a later epoch or a committed record contradicts it, and then no transaction can
commit that step. The open segment's records stay in memory, so a failed `fsync` or a damaged file leads to a rewrite, not a loss.
One registration per process start therefore suffices.

## Mistakes

All three were found by reading the first version, not by a failing test.

- Installing a snapshot did not check the replica's existing prefix. A disk from a history that a restore had abandoned would have skipped
  to the new head and then served its old, self-consistent segments. Catch-up now asks a peer whether the head's chain contains the local one.
- After catch-up, repair checked only that each weights file existed. The file of an aborted step has the same name, and would have stayed
  until a read or the scrubber met it. The versions that could have been aborted are now verified by hash.
- A full transfer buffer refused new transfers. Hedged reads abandon their slower responses, so reads of a large model could have
  blocked writes. The buffer now drops the least recently used transfer.

## The design in release 0.5.0

### Automatic repair

A starting replica first checks that the head in etcd continues its stored history. Until then it only reports its status.
A disk that holds another history, for example from before a restore, is refused and left unchanged until you [replace](../docs/operations.md#replace-a-replicas-disk) it.
The exception is a ledger that a release before 0.4.0 restored from the same backup and then abandoned. Its disk counts as damaged, and is overwritten.

The replica then rereads all its records, from the head back to the first step. It serves and copies only records that link to the head by hash, so steps before
a damaged record can be unavailable on that replica until the record is repaired. A [cache of the links](large-cooperative.md#after-a-restart) that it had verified before lets it serve old versions at once. Without that file, they get 503 until it has reread the later steps.

It copies missed steps and missing or corrupt files from its peers, including the probes and validation sets of changes that no step contains yet.
`ledger status` shows no pending repairs only when the replica has verified all records and has every retained file. It keeps rereading its files in the background to find damage.

An older model that every replica lacks counts as expired if it is from before a restore or from a release before 0.4.0. Any other such model stays a pending repair, which the replicas' logs name,
and stops backups until you copy it from a backup into one replica's `store/`.

A probe or validation set that every replica lacks also stays a pending repair, and `ledger status` names it. The replicas are then `serving, with lost files`, and count toward a ready majority. `guildhall status` and the dashboard show them as repairing.
Upload the same samples again, or copy the file from a backup or a `replaced-*` directory into one replica's `store/assets/`. Until then, whatever needs the file fails, including an export with `--assets`,
and a new backup is [incomplete](restore.md#back-up). A [model change](../docs/models.md#change-the-model) lets the owner of a lost probe register the skill with other samples.
A held-out set that was split off your validation file can only be copied back or replaced. If the pool is lost too, replace the held-out set first, and then upload the pool. Do not copy that pool back, because it may contain the new held-out samples.
The history still names a file that you have replaced, so the pending repair stays, and every new backup exits with 1, until the original is back.

A settlement that every replica lacks is recomputed, checked against its SHA-256 and stored again when someone reads it.

If every copy of a segment is damaged, the replicas combine their intact records. If one record is damaged in every copy, [restore a backup](restore.md#what-a-restore-suspends).
Without a reachable replica that holds the head, training and reads pause.

### Replace a replica's disk

Replace one replica at a time. A new machine needs the replica's configuration, credentials and address, unless you [move](reconfiguration.md#replace-a-machine-that-is-gone) the replica. `replace` moves old data to
`replaced-*`; delete that, and go on to the next replica, once `ledger status` shows every replica as ready.
While the ledger runs, `replace` refuses unless a majority is ready without this replica, which could otherwise hold the only copy of a file.
If the state is `serving, with lost files`, first [look for those](#automatic-repair) in `replaced-*`.
If the others wait for a file that this disk has lost too, pass `--force`. That also discards the replica's record of the latest commit, which could [reveal a rollback](etcd-guard.md#the-guard) of the other disks.

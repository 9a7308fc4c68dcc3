# Step store: snapshots as the only index

## Problem

A replica must hold 1,000,000 steps of 400 entries, restart within 5 s and return the balances at any version within 1 s.
Any of its files may come back old, torn or corrupt. Replaying one record takes about 0.2 ms, so replaying them all would take
over 3 minutes.

## Options

Only the chosen design was built. The others were rejected on the grounds given, without measurement.

| Option | Assessment |
| --- | --- |
| Everything in SQLite | SQLite has no page checksums, and a damaged page can make the whole 10 GB file the unit of repair. |
| Segments of a fixed size, with a SQLite index of offsets and profiles | A second store that can be rolled back or damaged independently, so every index hit needs checking. |
| Segments of a fixed step count, each with a snapshot (chosen) | A version's file follows from arithmetic. Record files are identical on all replicas, which makes repair and its tests simple. |

The snapshots replace the index. Profile versions and entry counts only grow, so a binary search over snapshots finds the segment
with an old profile, or with a member's next entry, in 12 snapshot reads at 1,000,000 steps.

A snapshot of 2,000 nodes takes 209 KB, beside 2.5 MB of records per 256 steps. That is 8% overhead for a worst-case balance read of
89 ms (median). By proportion, 64 steps would cost 33% and 1,024 steps about 350 ms.

Weights are one file per version, not content-addressed. Retention then needs no reference counts. The price is two `fsync` calls per
file, and a repeated copy when a step applies nothing. With the stand-in model, 400 entries, three replicas and the client in
one process, and an in-memory etcd, three alternating runs on a loaded machine stored 23 to 25 steps/s singly and 30 to 35 in groups
of 8. Synchronizing a group's directory once is the next saving; it was not tried.

## Mistakes

- A frame header torn after its magic number, followed by zeros, decoded as a valid empty frame, because the CRC-32 of no bytes
  is 0. A test that tears the file at every offset found it. Empty frames are now invalid.
- Retention first remembered only the net change of policy per step. A policy that is set and lifted during a pause deletes files and
  leaves no net change, so repair would have searched for them forever. Every replaced policy is now part of the snapshot.

## The design in release 0.5.0

### How a step commits

1. A worker sends the step's record, weights and, at every 8th version, checkpoint to all replicas.
2. A replica verifies the epoch, parent hash, digests, entries, profile versions and fingerprints. It calls `fsync` and answers
   with its **incarnation**. That identifier changes at every start, so an answer from before a restart cannot count.
3. Once a majority has answered, one etcd transaction advances the head if the epoch, previous head, those incarnations and the [configuration](reconfiguration.md#changing-the-replicas) are unchanged.

A settlement commits in the same way: a majority stores its file, and then one transaction records its SHA-256. Settlements of releases before 0.5.0 stay in etcd.

### Files

A replica's data directory holds its etcd member in `etcd/`, the latest commit that it has seen in `commit-position.v1`, validation sets, probes and settlements in `store/assets/`, and the history in `store/segments/`. The files in `store/cache-5/` are [derived](large-cooperative.md#after-a-restart), and may be deleted.
Each segment covers 256 model versions. It has an append-only `records` file with one frame per step, a `snapshot`, and the retained weights and checkpoints (optimizer state and sample cursors).

A frame is `GHL1`, the body's length and CRC-32 (little-endian, 32 bits each), and a body. A record is one frame of MessagePack. A snapshot has a compressed frame for the totals and one for the control state.
Weights, checkpoints and assets are safetensors files, whose SHA-256 is in a record.

At 400 members, an entry takes 36 bytes, and 22 more in an index by member. The noise nonce of a node with `disclosure = "protected"` or `"operator"` adds about 14 to each.
A member's tokens, nodes, skills and rules take at most 125 KB, and more only after a restore or a model change. Only the latest two snapshots hold them whole. The others store differences, and among n snapshots at most log2(n) contain the same change.

### Storage limits

A replica refuses new steps when it reaches its [`max_storage_bytes` or `min_free_bytes`](../docs/configuration.md#service-processes), or when a write
fails. At a limit it also stops copying what it has missed, and reports pending repairs. Training pauses while no majority accepts steps, and reads and settlements continue.
Reads need etcd, so each replica reserves 80 MB and releases them to etcd when the disk is full. If other programs take that space too on a majority of the disks, reads stop until you free space.

A local cluster pauses when only a tenth remains of the disk space that was free at its creation. It grows for as long as it trains.

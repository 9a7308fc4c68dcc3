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

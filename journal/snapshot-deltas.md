# Snapshots with deltas, and reads without the control state

## Problem

Every snapshot held the whole control state. A member at its limits [added 120 KB to each](bugs/snapshots-outside-budget.md), outside its budget.

That state has 6.2 MB at 4,000 members with keys, and every read of an old version decoded it, replayed it step by step and often sent it.
An old balance took 1.7 s or missed its deadline. A settlement read four such states, and stalled the API server's other requests for 2 s.

## Storage

| Option | Assessment |
| --- | --- |
| A delta against the previous snapshot | A read applies thousands of deltas, unless whole copies return. Not built. |
| Deltas against a whole copy in every 64th snapshot | Divides the growth by 64, but it still has no end. Not built. |
| A structural difference of the decoded state | Needs its own code, which must also preserve the order of tables. Not built. |
| Zstandard with an earlier state as its dictionary (chosen) | A library call, and exact to the byte. |

The base of segment k is k without its lowest set bit. Among n segments, a read applies at most log2(n) deltas, and as many deltas contain one change.
The rule needs no stored decision, so all replicas write the same files.

At 4,000 members, the whole state takes 1.7 MB, a delta without changes 590 bytes, and one with 100 edited profiles 3.6 KB. Creating a delta takes 50 ms,
and applying one 2 ms. Level 5 was no faster, and with a small hash table it lost matches: 168 KB for the same delta.

The latest two snapshots stay whole, so a restart depends on no old file. Sealing a segment replaces the third latest. A read that fails names the
damaged base, because rebuilding only the snapshot that was read would walk back one segment per attempt.

The totals of each member remain in every snapshot. They change with every step, and take under 1 byte per entry.

## Reads

- Totals replay from the entries alone, and the control state from the events alone.
- A settlement reads only the totals and the pay rules. Replicas load those of the month ends in the background, so it replays nothing.
- The record at a segment's end comes from its snapshot. A history of the training used to read one whole segment per point.

[Four thousand members](large-cooperative.md) has the measurements.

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

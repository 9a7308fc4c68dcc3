# A ledger of a million steps

## Problem

Settlement, restart and reads must not slow down with the length of the history. We generated 1,000,190 steps of 400
members and used them through the API and the CLI. [The last section](#one-million-steps) has the figures.

Snapshots every 256 steps met the targets unchanged. Two operations that repeat a cheap request did not scale:

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| 400 statements, 227 itemized steps | 27 s | 7 s, identical files | Read each step once, not once per member |
| 400 statements, 1,000,190 steps | 40,400 requests, not timed | 101 requests, 10 s | Read all members' balances at each boundary |
| Export with weights, nearly all expired | 5.6 MB/s, an eighth of the rate without weights | 77 MB/s, the same as without weights | Do not request versions that the current policy has expired |

Versions that only an earlier, stricter policy expired still cost an export one request each.

## Bulk operations

Measured before the replicas' caches were reduced, on 4 cores that other work overloaded two- to threefold:

| Measure | Result |
| --- | --- |
| etcd | a database of 0.1 MB; 123 MB with its preallocated log |
| An old profile version | median 258 and 404 ms in 2 runs of 10 reads |
| Replica start with an empty disk, until it serves | 1.9 s |
| Background copy of old records, under 200 reads/s | 960 steps/s over 13 s, or about 17 minutes in all |
| Export | 43 to 77 MB/s over the first 6 s, or 2 to 4 minutes in all |
| Audit without weights | 1,000 steps per CPU second over the first 5,000, or about 17 minutes in all |

## Left as it is

- A replica checks every segment's file names when it starts. With an empty disk, the background copy began only after
  13 s, which is 1% of the copy's duration.
- An old profile version takes a binary search over 12 snapshots. A separate index would be faster, but it would need its
  own repair.
- In one of four restarts the etcd member served after 8 s instead of 2. [etcd-guard.md](etcd-guard.md) has the cause and its
  later fix.

## One million steps

At commit `2f2161a`, three replicas and two API servers held 1,000,190 steps of 400 members from
`guildhall.testing.workload.preload`, which stores only the latest weights. One client used the API over loopback. All shared
8 cores of an AMD EPYC. The replicas' sealed files were hard links, and the page cache was not dropped.

| Measure | Result | Target |
| --- | --- | --- |
| Records and snapshots | 11.0 GB: 11 KB per step, 28 bytes per entry | 64 bytes |
| Settling a month that has all the steps | 0.12 s | 1 s |
| Replica start after SIGKILL until it has registered at the head | 1.2 to 1.6 s in 3 runs | 5 s |
| The same, until its etcd member serves | 1.6 to 3.1 s | 5 s |
| A current balance | median 10 ms, maximum 14 ms in 30 reads | |
| A balance at a random version | median 69 ms, maximum 109 ms in 30 reads | |

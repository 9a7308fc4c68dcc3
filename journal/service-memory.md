# Memory of replicas and API servers

## Problem

Over 30 minutes of training, a replica grew from 101 to 154 MiB and an API server by 9 MiB or more. We reproduced this in
three minutes with about 25 synthetic steps/s of 400 members, 200 reads/s and 20 edits/s, on 4 shared cores.

## Replicas

Nothing leaked. Caches of 16 decoded states and 4 whole segments needed thousands of steps to fill, and buffers of a whole
segment file fragmented the heap. Each row adds to the previous one and is a single run; the last three rows are the three
replicas of one run.

| Change | Resident MiB near 1,700 steps | 4,000 | 6,300 |
| --- | --- | --- | --- |
| None | 122 to 127 | 140 to 144 | not run |
| Cache only record locations and snapshot summaries | 110 to 114 | 113 to 117 | 115 to 117 |
| Read segments frame by frame | 111 | 113 | 114 |
| **`malloc_trim` every 30 s** (chosen) | 109 | 108 | 109 |
| Instead of that, an mmap threshold of 128 KiB | 100 | 100 | 101 |

Trimming without the frame-by-frame reads did not stop the growth. The low threshold would fault in every copy of every
model again; we did not measure that cost.

## API servers

Memory followed the connections, not the steps. uvloop reserves 256 KiB for each, and OpenSSL keeps a buffer of its largest
write, so a pooled connection grew at its first download. With that mmap threshold and 32 KiB download chunks, a server stayed
between 103 and 105 MiB for 8,700 steps; before, it went from 108 to 120 MiB in 4,000. In a run in which an overload made the
client open more connections, it levelled off at 117 MiB.

## An hour with faults

`workloads/soak.toml` has 80 members and 22 faults. A run of commit ceebb22 was valid, with 25,140 steps and a longest commit gap of 2.1 s, but recorded memory only at its ends.
A run of 1ca8cb3, also valid and with a longest gap of 1.7 s, was therefore sampled every minute. The table gives the resident anonymous MiB of the processes that were never killed.

| Role | Minute 2 | 12 | 22 | 32 | 42 | 57 |
| --- | --- | --- | --- | --- | --- | --- |
| API servers | 60, 60 | 60, 61 | 60, 65 | 61, 65 | 61, 65 | 61, 67 |
| etcd | 42 | 51 | 50 | 50 | 51 | 56 |
| Replica | 81 | 80 | 80 | 82 | 83 | 89 |
| Orchestrator | 50 | 54 | 54 | 56 | 58 | 58 |
| Workers | 274, 246 | 279, 251 | 281, 253 | 283, 259 | 284, 260 | 286, 263 |
| Agents, mean of their private memory | 17.0 | 17.2 | 17.3 | 17.4 | 17.4 | 17.5 |

The target is no growth after warm-up, and **each role still grew by up to 12 MiB after minute 12**. One API server's descriptors rose from 56 to 105 when the other was paused, because the clients kept their new connections.

We looked for a leak with `tracemalloc` over five minutes of a smaller cluster. No line of a worker gained more than 21 KB. The orchestrators gained two or three connection buffers, and a replica
1 MB of decoded documents, which is probably its cache filling. The workers' growth is thus outside Python's objects. It slows down, as fragmentation would, but an hour does not show that it stops.

## Fifty minutes without faults

Commit 8e8b618 ran 25,000 steps with 8 members, 20 reads/s and an edit every 2 s, on 3 cores that tests shared. The table gives resident anonymous MiB.

| Role | Minute 9 | 21 | 33 | 49 |
| --- | --- | --- | --- | --- |
| Worker | 237.8 | 238.0 | 238.0 | 238.1 |
| Replica | 60.8 | 61.5 | 62.3 | 62.8 |
| API server | 53.4 | 58.9 | 59.5 | 60.0 |
| Leading orchestrator | 50.7 | 51.9 | 52.4 | 53.3 |

Agents did not grow, and etcd stayed between 40 and 52 MiB. The API server's first step came with 100 more descriptors. Workers thus lose nothing per step.
The other roles still gained 2 to 3 MiB per hour.

## What grows

Commit 7c46d32 ran 17,500 steps in an hour with 4 members, continuous reads and 840 edits, on 2 cores that tests shared. `tracemalloc` recorded one process of each role every two minutes.

| Cause | Growth | Bound |
| --- | --- | --- |
| Pooled connections to etcd. aiohttp uses them in turn, so none expires, and each peak of concurrent requests adds some. | 1.5 to 3 MiB of buffers per process, the only source line above 0.4 MiB that kept growing | 64 connections of 260 KiB per etcd member |
| A replica's cache of record locations | 0.4 MiB | Full after 8,192 steps |
| The leader's index of repeated samples, whose pages become resident as it fills | 57 MiB | 101 MiB; it was level after about 7,000 steps |

The number of Python's allocated blocks had no trend after the first ten minutes, apart from those connections. Over the last 24 minutes, the busy API server gained 16 KiB and the leader 0.8 MiB, and the replicas varied by up to 7 MiB without a trend.
A replica also keeps one hash per 256 steps for good.

The pools [now shrink](bugs/etcd-connections-never-expire.md) after a peak.

# The CPU time and latency of requests and commits

## Problem

Under the reference traffic, etcd, the API servers, the replicas and the load generator used 2.5 cores, all taken
from scoring, and missed both latency targets. The goal of 1 core was **not reached**.

## Method

Three replicas, two API servers and the benchmark's traffic generator (200 reads/s, 20 status polls/s, 2 edits/s,
400 members) ran on 4 cores of an AMD EPYC virtual machine, which four busy loops kept saturated. A script committed 3
synthetic steps/s. The other 28 cores were overloaded, and CPU times varied by 25% with their load, so only adjacent
runs are comparable. A run lasted 6 to 10 s: its edit "p99" is about the slowest of 12 to 23 edits.

## Result

| Run, in order | etcd | API | Replicas | Generator | Total cores | Read p50, p99 (ms) | Edit p99 (ms) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1.45 | 0.62 | 0.37 | 0.28 | 2.71 | 23, 76 | 100 |
| After | 0.90 | 0.54 | 0.29 | 0.26 | 1.99 | 25, 62 | 94 |
| Before | 1.49 | 0.64 | 0.46 | 0.28 | 2.86 | 22, 80 | 119 |
| After | 0.87 | 0.53 | 0.35 | 0.26 | 2.00 | 23, 51 | 77 |
| Before | 1.52 | 0.59 | 0.46 | 0.26 | 2.83 | 18, 68 | 66 |
| After | 0.95 | 0.59 | 0.42 | 0.28 | 2.24 | 24, 52 | 94 |

The slowest kinds are weight downloads (median 40 ms) and entry listings (28 ms), which also need a replica.

## Each change, from single runs

| Change | Gain by itself |
| --- | --- |
| Concurrent reads start at most one transaction per 20 ms and server | 2.65 to 2.24 cores; read p99 68 to 52 ms |
| `GOMAXPROCS` 4 to 1 | etcd 1.43 to 1.27 cores |
| Clients prefer the Raft leader | 6.8 ms of etcd CPU time per read instead of 7.9 to 8.7, and 1 ms less latency |
| Competing processes use `SCHED_IDLE`, not nice 19 (both sides of the table above) | read p50 42 to 25 ms |
| The scrubber decodes only the headers of records and snapshots | read p99 at 2,000 members 318 to 78 ms |
| No enum lookups in the entry check | 1.24 to 0.80 ms per step |
| Cached parent weights and entries, incremental storage size, slower idle loops, `gc.freeze` | not isolated; replicas 0.43 to 0.35 cores together |

We expected the 20 ms interval to trade latency for CPU time. It lowered the p99 too, because etcd queues less. The median
rises on a quiet machine, from 11 to 19 ms. Writes and sequential clients do not wait for the interval.

## Rejected

| Option | Measurement | Reason |
| --- | --- | --- |
| etcd's ReadIndex reads | 3.5 ms of CPU time instead of 6.8 | The supported versions can answer with stale data after a process pause. Asking a majority would cost the gain. |
| An empty transaction that only compares the revision | 4.7 ms instead of 6.8 | Every change of the revision, 13 to 37 per second, would need a second transaction. |
| `GOGC=400` | within the noise | etcd's memory grows from 60 to 100 MB. |
| `--backend-batch-interval=1s`; no duplicate reads in the failure branch | within the noise | |

## What remains

No function dominates a profile; the cost is per wake-up. A request takes about 2.5 ms in an API server and 1.2 ms in the
generator. Without any traffic, etcd uses 0.2 cores and the replicas 0.13. Reaching 1 core would take reads that
contact no majority, that is leases, whose safety depends on clocks.

## Faults

One run each, with the fault in the last 6 of 8 s and a low-priority job on the same cores. Read p99, then edit p99, in ms:

| Process | Killed | Paused |
| --- | --- | --- |
| A replica with an etcd follower | 109, 143 | 93, 135 |
| The replica with the etcd leader | 602, 308 | 843, 623 |
| An API server | 224, 87 | 306, 266 |

The election timeout, 500 to 1,000 ms, sets the second row. The generator waits 250 ms for a paused server.

## The commit path

A replica calls `fsync` twice per weights or checkpoint file and once per group of records. These calls were 2% of its CPU
time, so the files of a group do not share a directory synchronization. Under the same traffic, without the busy loops:

| Case | Begin | Store | Commit | All replicas, cores |
| --- | --- | --- | --- | --- |
| 15 steps/s: median (p99) in ms | 7 (21) | 22 (43) | 7 (20) | 0.86 |
| One step at a time, unpaced: 25 steps/s | 6 (24) | 22 (45) | 7 (17) | 1.12 |
| The same with 10 times the parameters, machine overloaded threefold: 5 steps/s | 12 (51) | 155 (372) | 13 (43) | 1.20 |

In the last row, 26% of the replicas' time was the kernel zeroing new pages, and 15% was TLS and SHA-256.

From 400 to 2,000 members, advancing the state grows from 0.16 to 0.59 ms, the entry check from 0.8 to 6.3 ms (one pass
over the members, but 1.6 times linear here), a profile edit from 7 to 11 microseconds, and decoding a snapshot from 8 to
33 ms. Each event copies the member table, so replaying the genesis is quadratic: 0.05 and 0.43 s, and a restart skips it.

## A second pass

The same method without the busy loops, in single runs of 4 to 12 s.

| Change | Gain by itself |
| --- | --- |
| An edit appends on the view that authenticated it: two transactions, not three | edit median 25 to 15 ms, slowest 58 to 34 ms |
| A view is one range read, not six operations | etcd 0.69 to 0.62 cores, with the row above; read p99 stayed at 33 ms |
| One copy of the member table per batch of events | replaying 2,000 and 10,000 one-node members: 49 to 19 ms, 1,039 to 112 ms |
| A stored model's pages are released, for the next write | storing 5.6 MB: 73 and 71 to 55 and 61 ms |
| Norms of the fingerprint tolerance in float32 | 3.0 to 0.3 ms each, at 5.6 MB |
| A busy replica does not poll the head or the calendar | 1.5 fewer transactions per second each; not measured |

`GOGC=400` and a 2 s backend batch interval again gained nothing. Fragments of 512 KiB saved 4 ms at 5.6 MB, but each costs a
round trip, so they stay at 4 MiB.

# Processes that are slow but alive

## Problem

Failure detection knew only silence. A leader or worker at a tenth of its speed sent its heartbeats, and held the cluster below 2 steps/s instead of 9.5.
The Python client waited for its timeout at a paused API server, and one slow replica beside a dead one stopped commits for up to 17 s.

The benchmark's `slow` fault stops a process for 90% of every period, as a CPU quota does. All figures are from four cores of a machine with a load average of 40 to 90.

## One rule for leaders, workers and custodians

| Signal | Assessment |
| --- | --- |
| The step rate | It does not name the process, and also falls when a policy changes. |
| The intervals of heartbeats | With a period of 0.1 s, they grow only from 250 to 300 ms. |
| Each process reports the lateness of its timers | It misses a congested link, and a leader has more work than its standby. |
| The round trip of a ping | A throttled leader sends only while it runs, and so measures no delay of its own. |
| **The delay of a probe from the time at which it was due** | Chosen. It includes both ends and the link. |

Every connection between services answers probes with its thread's CPU time, so no role needed a new message. A peer is slow if its median delay over 5 s exceeds 15 ms and twice the others' 90th percentile, and it is busy for less than half of the time.
A process that is blocked by its own work for less than half of the time has a median near zero, and one that works more is exempt. Each peer's shortest round trip is subtracted, so distance alone never counts.

- A slow worker counts as disconnected. That reuses the handling of a failure, and of a return, whole.
- The leader publishes the delay that is common to all its workers. A standby probes the same workers, so their load cancels out.
- A worker lists a slow custodian last. If it omitted the custodian, two workers that disagree would have none in common.

A decision stands for 10 s, and twice as long at each repetition, because a process under a quota looks healthy as soon as it is idle.

The leader was replaced after 3.0 and 3.8 s, and one of two workers was avoided after 3.0 and 3.5 s. The rates are from 10 s after the fault began, relative to the 6 s before the first fault, in one run each:

| Slow process | Period, s | Detection off | Detection on |
| --- | --- | --- | --- |
| The leader, with 16 members | 0.2 | Not run | 109% |
| One of two workers, with 16 members | 0.2 | Not run | 77% |
| The leader, with 8 members | 0.5 | 81%, after a takeover for late heartbeats | 93% |
| One of two workers, with 8 members | 0.5 | 21% | **44%** |

The last row misses the target of 70%. Once the fault had ended, and before the worker returned, the rate was 67%. The likely cause of the difference is that an avoided worker's scorers, which the fault throttles too, still take jobs from their host's queue.

**What failed.** With one limit for both directions, a recovering worker's median crossed it twice, which doubled its next absence. It now returns only when its 90th percentile is normal.

**What remains.** A process that runs for more than half of the time is not detected, nor is a slow scorer or disk. A worker whose link becomes 15 ms longer for good is avoided until `round_trip_seconds` declares that, even if steps take seconds.

## The Python client

Hedging every request would run two attempts of a write at once, and repeat each long request. Instead, after 0.1 s the client sends health checks to its server and the next one, and leaves its server if only the other answers.
The retry is the one that a timeout would cause. The last server is always awaited, so a request that blocks each server's event loop still ends.

| With one of two servers paused, three runs each | 0.4.0, s | After, s |
| --- | --- | --- |
| A read on an open connection | 5.03 | 0.23 |
| A command's first request | 2.02 to 2.03 | 0.23 |
| A write with a ticket | 5.03 to 5.05 | 0.46 to 0.47 |

The thread that each request now needs raised a read's median from 7.5 to 8.0 ms.

## Replicas

A majority already leaves out one slow replica, and a stalled client [replaces](etcd-failover.md) a slow etcd leader within 0.3 s, so replicas are not probed. Beside a dead replica, the slow one is needed, and the best possible rate is about one step per period.
With periods of 0.7 and 1 s, there were three causes of longer gaps:

1. The etcd leader resigned whenever its only follower was silent for the election timeout of 0.5 s. That timeout is now the failure timeout.
2. A follower refuses votes until it has counted the ticks of an election timeout, and a stopped one misses them: ten ticks took up to ten periods. There are now five, and a failover's requests wait long enough to reach the slow member.
3. Each hedged transaction opened a connection, and the slow member spent its time on handshakes. While one is stalled, a client now starts at most one more per second.

The first change alone gave gaps of 5.1 and 7.5 s instead of 6.2 and 9.5 s in a whole cluster, and longer requests added nothing: 6.1 and 9.5 s. A run with all three, while the machine's load had halved the step rate before any fault, had **15.9 and 12.7 s**.
So we compared simultaneous runs of etcd alone, with seven clients, a follower with a period of 1 s, and the leader killed:

| Version | Seconds without a transaction |
| --- | --- |
| Before | 4.4, 4.7, 5.4, 5.5, 8.3, 8.8, 14.0, 16.0 |
| All three changes | 1.4, 2.6, 2.7, 2.9, 3.2, 5.7, 7.0, 7.4 |
| And [the second candidate's term](bug-reads-wait-for-faulty-member.md), run later | 1.5, 1.9, 3.3, 3.4, 3.7, 4.7, 4.9, 5.2 |

A last run of a whole cluster with all changes had a gap of 6.2 s, and then about one step per period. So the elections no longer repeat, but the first gap of a whole cluster has not measurably improved.

The cost is that etcd's own election, which follows a cut of only the leader's peer port, starts after 1 to 2 s instead of 0.5 to 1 s.

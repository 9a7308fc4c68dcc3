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

The last row missed the target of 70%, because of [the worker's scorers](#scorers).

**What remains.** A process that runs for more than half of the time is not detected. Nor is one with a delay under 60 ms that was slow from the start, since the rate has then never fallen.

With a fixed interval of 187 ms, a quota with a period of 190 ms stopped a process at every probe of a window, and it was avoided in 1 of 20 simulated runs in which all were equally slow.
Random intervals sampled the usual period of 100 ms too unevenly, and so failed two other tests. Each probe now moves by an irrational fraction within its interval.

## CPU steal

That rule was wrong on real virtual machines. With 96 workers on 32 hosts with 0 to 50% steal, median delays of 16 to 51 ms caused 26 epochs and 3 takeovers in two minutes, and each worker of a host left and returned in its own epoch.

| Option | Assessment |
| --- | --- |
| A higher limit | A quota of 10% with a period of 0.1 s has a median of 40 ms, which is within the range of steal. |
| The delay as a share of the current step | By calculation, 0.16 for a throttled worker and 0.12 for steal, because the throttled worker lengthens the step. |
| **A short delay counts only while the step rate has fallen** | Chosen. With a limit of 60% of the usual rate, simulated rates of 58 and 63% went unnoticed, so it is the target's 70%. |

A host's late workers now leave and return together. The hold restarts at every late probe window, and grows with the number of workers. This was tested with generated noise and in the simulator.
Two simulator cases had expected an eviction although the paced rate held. They now expect one epoch if the rate falls, and none if it holds. Probing 96 workers still costs the leader 7% of a core.

## Scorers

A scorer compares the CPU share that its jobs get with that of its host's other scorers, through a shared table. Below a quarter of their median, it takes no jobs, and tries a short computation every 2 s.
We rejected stopping the scorers of an avoided worker, which misses a scorer that is slow alone. Subtracting the kernel's run-queue time would detect only stop signals, and so only the benchmark's fault.

| One of two workers, 8 members, period 0.5 s | Steps/s before | From 10 s on |
| --- | --- | --- |
| Slow, without the pause | 7.1 | 4.8 (68%) |
| Slow, with it | 8.6 and 8.9 | 6.4 and 6.8 (74 and 76%) |
| Killed | 8.9 | 6.0 (67%) |

So the remaining loss is that of half of the workers. The gain is close to the noise of these single runs. On the reference workload, the rate was 6.1 before and 6.0 after a worker became slow, and no healthy scorer paused in 85 s.
In every run, only one of the slow worker's scorers paused. Background scorers probably do not, because healthy ones also get a small share of busy cores.

## Disks

A majority leaves out a follower's slow disk, but etcd's leader waits for its own. The probes deliberately avoid the disk, so they did not notice that.

| Option | Assessment |
| --- | --- |
| Clients time their transactions | Not built. Every transaction passes through the leader, so the time does not name the disk. |
| Each replica times an fsync of its own | Not built. It adds writes, and the replicas would have to exchange the results. |
| **The leader's replica compares the fsync totals in etcd's `/metrics`** | Chosen. All members write the same entries. It costs one request of 3 ms every 2 s, and asks the others only while its own disk is slow. |

The leader hands over to the fastest member if, in two consecutive windows of 2 s, its mean exceeds three times that of each member of a majority, plus 20 ms and a round trip.
Without such a majority, a transfer would gain nothing, so equally slow disks or a dead member cause none. We delayed each fsync of etcd by 100 ms with `strace`:

| Slow disks | Transfer after, s | Median transaction before and after, ms |
| --- | --- | --- |
| The leader's, three trials | 4.9, 5.4, 6.0 | 110 to 164; 4 to 5 |
| All three, for 30 s | None | 198 |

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
| And [the second candidate's term](bugs/reads-wait-for-faulty-member.md), run later | 1.5, 1.9, 3.3, 3.4, 3.7, 4.7, 4.9, 5.2 |

A last run of a whole cluster with all changes had a gap of 6.2 s, and then about one step per period. So the elections no longer repeat, but the first gap of a whole cluster has not measurably improved.

The cost is that etcd's own election, which follows a cut of only the leader's peer port, starts after 1 to 2 s instead of 0.5 to 1 s.

### The trace of a whole cluster

We then logged every request of every process, with 8 members, 100 reads/s and a period of 0.2 s. The slow member has 20 ms per period, and the clients used them up.
In the 3 s after the kill it received 14 TLS handshakes per second, and its transactions took 2.7 s at the median. It also won the election, because candidates with equal commit indexes were taken in the topology's order.

| Version, one run with two kills each | Longest commit gap, s | Read p99 of the run, ms |
| --- | --- | --- |
| Before | 8.1 | 9,566 |
| Clients measure the members; a slow one gets no hedges, campaigns last and hands over; up to 16 reads overlap | 5.1 | 7,003 |
| Delays are counted in ticks; a needed replica skips its backlog of writes | 1.7 | 260 |

In the second row, the slow replica's own client was throttled too, took the healthy leader for slow, and moved the leadership to its own member. Ticks do not advance while the client is stopped.
The backlog had cost about 3 s at each kill: each of eight queued writes first copied the steps that had been dropped before it. The changes within a row were not measured separately.

Two other orders still collapsed, because 16 overlapping reads each kept hedging, apparently until no connection was left. Now only the oldest stalled transaction hedges more than once, and a slow member gets one attempt at a time.

| Slowest read, s | Before that change | After |
| --- | --- | --- |
| The leader becomes slow while a follower is dead | 5.7 | 1.7 |
| The leader pauses while a follower is slow | 4.6 | 1.2 |

Afterward, reads take at most 0.27 s, and the rate is about one step per period, or 4 to 5 steps/s, because each step's `begin` waits for the previous one's.

**The reference workload still missed.** In one run on 32 cores, whose virtual CPUs waited 152 s for their host, the read p99 fell from 3.6 s to 464 ms, but the gap was **10.5 s** and the later rate 1.1 steps/s instead of 5.8.
The earlier run's gap was 5.8 s, with a random replica killed instead of etcd's leader, so a regression is not excluded. The reads show that etcd worked.

We traced the step store with 40 members and a replica at 6% of its speed, which reproduced a gap of 4.7 s. The replica is behind when it becomes needed. The write that was running took 5.1 s, mostly to copy the missed records, and the next two took 1.8 s each.
Meanwhile it kept repairing the missed models, four at a time.

**The second design** made repairs wait for pending writes, and then for 3 s. The later rate rose from 1.6 to 2.6 steps/s, but the gap stayed at 4.5 s, because the catch-up of records remains. That run's read p99 was 4.6 s instead of 0.7 s, for a reason that we did not find.
It was not kept: these are single runs, and it delays the return of redundancy.

### Skipped writes bring their records

A trace of 32 members showed the cause of a gap of 3.2 s. The replica was ten steps behind, and spent 2.7 s on a write that had long been committed. Each request to a peer cost it two or three periods, and it copied
records that also waited in its backlog. The needed write then took another 0.6 s, to copy its parent's model.

- The backlog of steps now has the running write and the latest one, instead of eight. The latest carries the skipped records and the parent's model, so the replica asks no peer. It accepts them only if they link to the head by hash.
- While writes succeed, the replica does not copy records by itself, since that held the lock which the next write needs.
- While writes take over a third of its time, repair pauses for four times as long as it has worked. A fixed wait would starve repair on a replica that is always busy. Repair of such a replica can now take five times as long.

The ledger alone (`python -m tests.ledger.load`), with 400 members, 8 steps/s, a queue of 7 steps and a replica at 5% of its speed, in one run each on four loaded cores:

| Version | Steps/s beside the dead replica | Longest gap, s | Read p99, ms |
| --- | --- | --- | --- |
| Before | 0.5 to 3.4 | 3.3 | 1,552 |
| The first two changes | 1.1 to 3.4 | 2.9 | 1,038 |
| And repair pauses | 2.9 to 3.7 | 2.9 | 846 |

At that speed, the longest gap is the store of seven steps. The reference workload ran on 32 cores, with a replica at 10% for 12 s before etcd's leader was killed for 22 s. All runs were valid.

| Version | Longest gap, s | Steps/s before the kill, and after it | Read p99, ms | The CPUs' wait for their host, s |
| --- | --- | --- | --- | --- |
| Before | 3.2 | 7.7, 2.1 (27%) | 512 | 83 |
| After | 1.6 | 8.4, 3.8 (**45%**) | **1,056** | 26 |
| After | 1.4 | 8.4, 3.8 (**45%**) | 252 | 20 |

The gap now meets its target. The earlier 10.5 s did not recur with the old code, whose run also had the busier host, so the gain is uncertain. All reads above 300 ms in the second row began within 2.5 s of the kill; they were not traced.
The reports also give the slow fault a gap of about 6 s in all three runs. That lies after the timed interval, where the benchmark kills the whole cluster, because this workload ended too soon after the fault.

**The rate misses 70%.** Each `begin` waits for the previous one and for the slow member's next period, which allows 5 steps/s, or 60%. In the traces, a group's store and commit take three or four more periods, and the pipeline's depth is limited to 1.5 s of work.
Beginning several steps in one transaction, with a deeper pipeline, would lift both limits. It was not built, because it delays each veto by as much, and an edit must take effect within 2 s.

## The design in release 0.5.0

### Failure detection

Every begin, store and commit carries the **epoch**, a counter in etcd. An epoch has fixed hosts and begins each step at most once.
Incrementing it aborts the steps in flight and fences the previous leader, so timeouts affect only progress.
The failure timeout is `1 s + 4 * topology.round_trip_seconds`.

After that timeout, a standby replaces a silent leader, or after half of it if most workers have lost their connection to that leader. The standby receives each step's measurements, so it starts with the leader's estimates.
After five timeouts, it also replaces a leader that lacks a worker which the standby reaches, if the standby reaches all of the leader's workers or the leader has lost half of the members.
When a worker fails or joins, or the custodian's standby takes over, training continues in a new epoch. Until the first commit after a failure, timeouts are up to four times as long, so that a slow first step causes no further epoch.

Orchestrators probe the workers, and workers probe the custodians. A process is **slow** if, for 5 s, it is busy less than half of the time, and its median delay exceeds twice its peers' 90th percentile.
Beyond `round_trip_seconds`, that delay must also exceed 60 ms and a tenth of a step, or 15 ms while the step rate is below 70% of its median over the last minute.

| Slow process | Response |
| --- | --- |
| The leader | A standby replaces it. |
| A worker | It counts as disconnected, with the late workers of its host. They return after 10 s without late probes, or longer with more than eight workers or after a repetition. |
| A custodian | Steps use another process. |
| A scorer | It takes no jobs while it gets less than a quarter of the CPU share of its host's other scorers. |
| A replica | A majority leaves it out, and it loses etcd's leadership, also for a slow disk. It skips writes and repairs their models later. Beside a dead replica, every commit and read waits for it. |

A worker's link that has twice within a minute been silent for one to four such timeouts gets four of them, for as long as it stalls that often.
The leader waits that long only while most of the configured workers stall, and otherwise trains without them. A stalling link between two workers slows every step.

# Orchestrator failover and rollback

## Problem

Commits must resume within 3 s of losing a machine that held the etcd leader, the orchestrator leader and a worker.
Each of the three takes about 1 s to detect, so the detections must overlap.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Choice | Alternative and its cost |
| --- | --- | --- |
| When does the standby's timeout run? | Also while etcd is electing | Restarting it when etcd answers again avoids some needless takeovers, but adds up to 1 s |
| When does the standby connect to workers? | Always | Connecting at takeover adds a second timeout for the failed worker |
| How does a leader roll back? | It takes over from itself, and reuses the state in memory if the head matches | A separate path would need its own handling of unknown outcomes |
| Which steps does a lost worker abort? | From the first that needs it | Aborting all discards scored work and lengthens the gap |
| What if a begin reads the operator's pause? | The epoch ends | Running the step commits after the pause looked complete; holding it shows a step in flight forever |

## Measurements

Longest commit gap on one overloaded 32-core machine (load average 92 to 124), with 8 members and 2 workers.
Without a fault the longest gap was 0.64 s.

| Fault | SIGSTOP | SIGKILL |
| --- | --- | --- |
| etcd leader's replica, orchestrator leader and a worker | 1.62, 1.97, 1.87 s | 2.80, 2.20, 2.73 s |
| Orchestrator leader | 2.10 s | 1.96 s |
| etcd leader's replica | 0.94 s | 1.38 s |
| First row, at load average 177 to 227 | 2.85, 3.25, 1.48 s | 1.80, 2.88, 0.93 s |

In the last row, the new epoch's first step began 0.94 to 1.93 s after the fault and took 0.35 to 1.39 s. Loading the
state was expected to need a standby that follows the ledger. It does not at this model size: from acquiring the epoch
to the first begin took 0.05 to 0.11 s.

## Revision after the fault campaign

The [campaign](fault-campaign.md) found two avoidable gaps.

**An etcd election deposed a healthy leader.** The standby's timeout ran during the election, and its first read
afterward could overtake the leader's delayed heartbeat. Now a pause between two of the standby's reads extends the
timeout by its own length, up to 0.5 s. A pause counts only if it is twice as long as any earlier one, or a
persistently slow etcd would prevent every takeover. Losing both leaders at once takes up to 0.5 s longer.

That pushed the simulated loss of both leaders from under 2.7 s to 2.85 s. Our first guess was the time to load the
state, so the standby now loads it while the heartbeat is overdue. It gained only 0.02 s there. The real cause was
a wait of 0.5 s for the status of a worker that had just timed out and reconnected; an epoch no longer waits for those.

**A restarted host received members while its agents were starting.** A worker that reconnects is now the last
choice until its agent count has not grown for 5 s.

Commit gaps on virtual machines with the reference workload, without client traffic. Steps had also become 4 to 10
times shorter since the campaign, and we did not measure these two changes by themselves.

| Fault | Compute hosts | Gap before, s | Gap now, s |
| --- | --- | --- | --- |
| Pause of the leader's host (orchestrator, replica, etcd member) | 32 | 4.5 | 2.3, 2.4 |
| Pause of another replica's host, 4 times | 32 | up to 4.9 | at most 0.9; no takeover |
| Partition of a compute host at the top of the relay tree | 32 | 4.2 | 1.5 |
| Compute host killed (32) or stopped (8, 4) | 32, 8, 4 | 5.0 | below 0.9, 1.1, 1.8 |
| Its restart, with about 63, 247 and 507 agents | 32, 8, 4 | up to 8.3 | below 0.9, 1.0, 1.0 |

We did not record which host led etcd.

## The slow first step

In the second campaign, a new leader's first commit twice took 1.3 to 1.5 s. Isolated takeovers did not reproduce that:
they took 0.5 to 0.7 s. Our guesses were a lagging replica and the etcd client's hedging, but no trace showed either.

The logs showed that each slow takeover came 13 s after a fault of a compute host. When such a host returns, all of its
outstanding replies arrive seconds late. They became the 95th percentile of the workers' latency history, so the hedging
delay rose to the deadline. A new leader assigns members afresh, the workers meet stragglers that they do not know, and each
then cost 1 s. Replaying that sequence gave a first commit after 1.3 s, and five more steps of 1.05 s.

The percentile is now limited to 6 times the typical latency. An abort also resets the pipeline depth, because a first
step's scores took 0.39 s behind later traversals, against 0.2 s on a new leader.

Commit gaps with both changes, on 6 compute hosts with the reference workload and without client traffic. Each fault of
the leader's host followed one of a compute host by 12 s.

| Host | Fault | Gap, s |
| --- | --- | --- |
| Leader's | partition, pause, partition, kill | 2.2, 1.8, 2.1, 2.0 |
| Compute | pause, one-way partition, partition, pause | 2.3, 1.6, 2.4, 2.5 |

While a compute host is unreachable, single steps still take 1.1 to 1.2 s, presumably for members with no responsive node left.

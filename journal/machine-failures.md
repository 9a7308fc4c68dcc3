# The loss of a whole machine at peak traffic

## Problem

The gap between complete steps must be at most 2 s plus one step when any machine dies, pauses or is cut off, with protected members on links and 400 reads/s. Release 0.4.0 needed 9.6 s for a pause of the leader's host.
`workloads/peak-failures.toml` has those faults, with three hosts of workers on one machine, and `python -m experiments.failover_timeline` traces them.

The gaps here are between the leader's commits. The benchmark's report times a commit when a client sees it, so a read that stalls at the fault shortens the reported gap: 1.39 s instead of 1.94 s in one case.

## Roofline

A failure loses the step in progress. So the gap is the time since the last commit (up to one step), the detection, the start of an epoch, one step, and its scoring and commit. With steps of 0.42 s, that leaves 1.3 s for detection and start.
**Steps above about 0.7 s cannot meet the target,** because two steps and the timeout exceed it. Adopting the steps that workers finish without a leader would avoid that, but their pins belong to a fenced epoch, so it was not built.

## What the trace showed

400 members on 32 threads. Each change's gain is that of its own phase, before (a8e1c96b) and after (d4802f72).

| Phase | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| First step without a worker host | 1,300 agents connected to a new second worker at once. A handshake takes 5 ms on each side. | A worker reroutes 20 agents per second, whole members at a time. | 2.28 s | 0.45 to 0.52 s |
| The same after a kill | Agents dialed the dead workers up to 8 times per second, and parsed their credentials each time. | They keep the TLS context, and dial about once a second while they have another worker. | 2.08 s | 0.24 s |
| Detection of a worker host | Its workers timed out up to 0.25 s apart, so the last ones joined the next epoch and aborted it. | The timeout counts from the last data, and one failure closes its host's silent connections. | 2 epochs, 0.22 s more | 1 epoch |
| Takeover from a killed leader | The standby knew only the heartbeat in etcd. | Workers report a lost leader, which halves the standby's timeout. | 1.09 s | 0.52 s |
| Takeover from a paused leader | An etcd election delayed the first sight of the last heartbeat. | The same | 1.35 s | 1.17 to 1.26 s |
| A paused custodian | The step in progress and the next one skipped all protected members. | The leader repeats those steps with the standby, at most once per commit. | Gap 2.54 s, 308 skips | 1.84 s, none |
| Whole models after a takeover | Workers had run two steps ahead, and a node kept only one ancestor. | A delta names the uncommitted ancestors to keep, at most 4. | 287 | 10 to 17 |
| Whole models after a move | The next worker did not know what the node had. | The leader names the node of the last visit. That worker prefers it, and sends one delta. | 132, 156 | 3 to 43 |
| Whole models after a join | The last step of an epoch had no delta. | It has one. The new worker still sends whole models. | 323, 330 | 121 to 127 |
| A new leader's first step | Page faults of the duplicate index held the leader. | The standby allocates it when the heartbeat is overdue. | 0.15 to 0.25 s | 0.02 s, on four cores |

The times of paused takeovers include about 0.25 s in which the injector searched for the processes to pause.

**Our first guess was wrong.** We expected whole models to cause the slow first steps. With the stand-in they did not: a takeover's first step took 0.49 s with 287 of them, and 0.41 to 0.73 s without.
They matter for a large model or a slow link, which we did not measure. Agents had 32.7 MiB with the further copies, and 32.4 without.

Pacing at 80 agents per second still left a first step of 2.1 s on four cores. The cost of 20 is that a member can have only one worker for about 10 s after the loss of one of three hosts.

## Tried or considered

| Option | Result |
| --- | --- |
| A node reports its models to its other worker after each update | Written and dropped: 0.25 ms of a visit's 12, in every step, for an event that the leader can announce once. |
| The standby replays the leader's measurements | Kept, with **no clear gain**. A member that moves at a takeover then has a round trip, without which a step cannot close early. With 480 members of one node on four saturated cores, first steps took 0.76, 0.98, 1.38 and 1.80 s with it, and 1.00, 1.04, 1.55 and 1.92 s without. It costs 112 KB per step at 4,000 members. |
| No TLS session tickets | 13% of a worker's handshake; not kept. |
| Keeping a second node current for hedges | Not built. It doubles the deltas, and no trace showed a hedge in a gap. |
| A shorter failure timeout | Not built. On virtual machines, 1 s already expired for healthy workers. |

## A false failure must not cause the next one

With 4,000 members and 96 workers on 32 virtual machines (d4802f72), the power loss of one worker host caused 12 epochs and a gap of 25 s, and that of the custodian 16 s. The logs show two loops:

1. Each epoch sent every worker the control state and all routes, 100 MB in total. The leader was silent for 1.2 s, and the two orchestrators deposed each other in turn.
2. One coordinator after another was silent for over 1 s in an epoch's first step. We have no profile of that moment.

An epoch now starts with 2.3 MB. Until it has committed a step, or for at most ten timeouts, a worker that was alive at its start gets four timeouts, and the leader 2.5. An epoch that only adds workers keeps the ordinary ones, so a single failure is never noticed later.
A factor of 4 for the leader failed a test: a leader without workers retries after 3, and took the epoch back from its standby.

## Reads

A paused API server gave a read p99 of 1.3 to 1.4 s, but the other server answered within 70 ms throughout. Two causes were in the benchmark, so their fixes are **changes of the estimator**:

- The recording client sent half of its requests to the silent server again every second, and exhausted its retry budget. It now stays away, as `guildhall.client` does.
- The injector's scan of 2,000 processes held the client's event loop for 0.3 s.

That client hedges after 250 ms, and 50 of the window's 4,100 reads go to the paused server until then. So the p99 cannot be below about 255 ms.


## Results

Gaps between complete steps in seconds, with steps of about 0.42 s and so a target of 2.42 s. All four runs were valid. They did not alternate, and the last two had 16 workers instead of 11. The last two columns have the report's figures, which for the pauses were within 0.03 s of the leader's.

| Fault | a8e1c96b, one run | d4802f72, one run | 9c6fa525, two runs | Their read p99, ms |
| --- | --- | --- | --- | --- |
| Pause of the leader's host | 2.39 | 1.94, 2.17, 2.26 | 1.42, 1.56, 1.70, 1.91, 1.97, 2.12 | 270, 277, 288, **411, 489, 523** |
| Pause of a worker host | **3.65** | 1.69, 1.85 | 1.40, 1.83 | 38, 40 |
| Pause of the custodian | **2.54** | 1.84 | 1.49, 1.51 | 41, 41 |
| Kill of the leader's host | 1.83 | 1.17 | 0.93, 0.98 | 176, 189 |
| Kill of a worker host | **2.76** | 0.67 | 0.88, 1.01 | 39, 40 |
| Kill of the custodian | 0.90 | 0.61 | 0.82, 0.85 | 42, 42 |

The machine's CPUs waited 99 s for their host in the first run, and 42 and 24 s in the other two calls. With the earlier client, the first run's read p99 was 1,429 ms at the leader's pause. In the last two runs, no step of a timeline skipped any member.
The next rerun on [many machines](many-machines.md) had no cascade.

## The trace of slow reads

The read p99 missed 300 ms in half of those pauses. With 10 to 20 members behind the benchmark's proxies, four partitions of the leader's host gave gaps of 1.6 to 2.5 s, and read p99s of 0.3, 0.4, 1.1 and 2.3 s.
We suspected a slow or inconclusive election, and logged every probe, campaign and slow transaction in eight faults with 8 members. **That guess was wrong.** In the three worst, etcd had a new leader after 0.13 to 0.25 s, but the API server's reads took exactly 0.5 or 1 s.

Its latency estimate was stale. When the previous partition healed, many attempts ended after seconds, and each raised the estimate. An API server makes few logged transactions, so that value still set the delays of its failover and hedges ten seconds later.
Overlapping attempts now count once, and a sample counts as at most four times the estimate or 0.1 s. A stalled local read also starts the probes itself, which saves one of three waits of about 30 ms. The two changes were measured together.

| Read p99 per fault of the leader's host, ms | Before | After |
| --- | --- | --- |
| Six partitions, 8 members on four loaded cores | 272, 274, 294, **561, 1,067, 1,309** | 267, 272, 287, **350, 615, 1,371** |
| Two pauses in the same runs | 273, **303** | 269, 269 |
| Pauses with the cohorts of `peak-failures` on 32 cores | The six above, 270 to **523** | 266, 267, 268, **368, 659** |

The last run was valid, and had gaps of 1.5 to 1.9 s, although its CPUs waited 217 s for their host. **The two worst later traces show no stale estimate, but the worst case has not improved.**
In both later runs, it was the first fault. In the traced one, up to 16 stalled reads each hedged on a follower, and even status requests then took 0.3 s. That fits a burst of TLS handshakes, which the proxies also delay by up to 0.1 s during a partition.
The design to try next queues transactions for the open connections while handshakes are pending. Holding back only the hedges would move the same burst to after the election.

## What remains

- **The read p99 still misses 300 ms in some of the leader's failures.** See [the trace](#the-trace-of-slow-reads).
- With 2,000 members of one node each, and steps of 0.8 s, the gaps were 4.0, 4.0 and 5.0 s (d4802f72). If over 1% of the visits are overdue, a step waits for a silence timeout. After a worker host's loss, every new connection of a straggler counts as ready, so steps took 2 s until rerouting ended.
- The proxies cannot carry the traffic of 400 protected members, so partitions were not run at that size.

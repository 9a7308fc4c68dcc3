# Regions and bounded staleness

**Partly superseded** by [periods](periods.md). No stale gradient is applied any more. The regional routes remain.

## Problem

A lossless step is a chain: model to the worker, two exchanges with an agent, sum to the orchestrator. If each link
crosses regions, that is three round trips, and two thirds of the 160 MB of encoder weights and gradients per step use
the slow links. There are two remedies: shorten the chain, or overlap the chains of consecutive steps.

## Set-up

The reference workload (400 members, 2,000 agents, stragglers, traffic) on three sites with 80 ms round trips and
500 Mbit/s from each host to each other site. Each site had two 8-core hosts for workers and agents, and one for replicas
(2, 2 and 1) and an API server; two had an orchestrator. Five deployments ran side by side in each round, with one seed
per round. In each 92 s run, two sites were partitioned for 10 s in turn. Scoring was sampled unless noted.

The virtual machines' traffic passes through user-space tunnels with a 60,000-byte MTU: a round trip within a site took
12 to 16 ms under load, and slow start costs less than on a real network. Three machines lost 8 to 15% of their time to
CPU steal, in bursts. Runs that included one are marked *; some were no faster with the delays removed.

## Results

Step times are from before the first partition. The validation set is never trained on, so it serves as the held-out
set. Seconds to a loss are steps times step time, since the partitions interrupt the slower runs.

| Routes | Staleness | Round | Step (s) | Applied | Steps to 0.3, 0.2 | Seconds to 0.3, 0.2 | Loss at step 120 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| regional | 0 | 1 | 0.51 | 215 | 67, 101 | 34, 52 | 0.185 |
| regional | 0 | 2 | 0.45 | 222 | 61, 81 | 27, 36 | 0.137 |
| regional | 0 | 3* | 1.00 | 207 | 57, 79 | 57, 79 | |
| regional, direct scoring | 0 | 3 | 0.36 | 225 | 56, 78 | 20, 28 | 0.130 |
| regional | 1 | 1* | 0.50 | 223 | 119, 191 | 60, 96 | 0.280 |
| regional | 1 | 2* | 0.83 | 215 | 87, over 111 | 72 | |
| regional | 1 | 3 | 0.28 | 230 | 82, 113 | 23, 32 | 0.177 |
| regional | 2 | 1* | 0.30 | 242 | over 201 | | 1.393 |
| regional | 2 | 2 | 0.32 | 237 | over 295 | | 1.238 |
| regional | 2 | 3* | 0.50 | 227 | 134, 212 | 67, 107 | 0.348 |
| regional, half the learning rate | 2 | 3 | 0.30 | 231 | 126, 188 | 38, 57 | 0.327 |
| any worker | 0 | 1 | 1.26 | 194 | over 49 | | |
| any worker | 0 | 2* | 1.14 | 191 | over 48 | | |
| any worker | 1 | 1 | 0.77 | 231 | over 96 | | |
| any worker | 2 | 2 | 0.40 | 234 | 179 | 72 | 0.738 |

No run had a violation. All five runs with staleness 2 are invalid as benchmarks, because the loss at step 120 exceeds
0.3; the other ten are valid. Round 1 preceded the changes under "Failures".

**The floor** is two round trips (0.16 s), the transfer of two models and one sum (0.03 s), and the computation. In
round 2, the median time from a worker's receipt of the model to its sum was 0.20 s on the slowest host, which gives
0.39 s; the step took 1.15 times that. With the fastest host's 0.10 s, the ratio is 1.55. Without regional routes, the
visits' transfers add about 0.14 s to the floor, and the ratio is 2.2 to 2.4.

## Choice

Members are routed within their region, and staleness stays off. Regional routes make a step 2.5 times faster and cost
nothing in learning. After that, staleness 1 shortens a step 1.3 to 1.6 times and needs 1.4 to 1.9 times the steps.
Staleness 2 needs at least twice the steps.

Staleness adds no transfer: a worker traverses at a model that it already holds, and the ordinary broadcast of the
parent releases the filters. Overlapping steps need disjoint samples before their paths are known. Three designs were
considered, and only the last was built:

| Design | Drawback |
| --- | --- |
| Each step uses its own subset of a member's nodes | No sibling to hedge on; a member with one node misses steps |
| Workers track the cursors | A member cannot change workers, and a late hedge uses positions out of step order |
| Each step reserves a quota on every node | A pass over a node's data skips the unused reservations |

The simulator found no violation in 500 seeds each at staleness 1 and 2 (21,719 steps, 10,449 faults), with the policy
changing during runs.

## Failures and wrong guesses

- **A single-process trial was too optimistic.** With 50 updates of 40 samples per step and no rules, the loss at step
  140 was 0.178, 0.179 and 0.230 for staleness 0, 1 and 2, and lower rates only learned more slowly. On the cluster,
  staleness 2 stayed near the initial loss for 200 steps in two of five runs at the default rate. The cause is
  [the optimizer](#staleness-2-diverges-at-the-default-learning-rate).
- **The depth limit prevented the overlap.** It allowed 1.5 s of work, of which begin, store and commit took 0.46 s. In
  round 1, a quarter of the steps at staleness 1 did not overlap, and the 0.17 s begin transaction was often on the
  critical path (step 0.50 s, traversal 0.41 s). The minimum depth now includes the staleness and one early begin. Step
  and traversal times then agreed (0.44 s), and 3% of the steps did not overlap.
- **The load generator collapsed.** It hedged after a fixed 0.25 s, less than any read took, with 32 connections per
  server. Median read latency was 4 to 6 s. Hedging at 2.5 times the recent median, with 96 connections, gave 0.35 s.
- **Steps begin faster than an edit is appended,** which fails the append's condition. It now starts with two steps of
  slack across regions. This follows from the timing; its gain was not measured separately.
- **TCP was not the main cost.** BBR paced some connections at 40 Mbit/s, but CUBIC without slow start after idle changed
  a lossless step only from 0.64 to 0.50 s with regional routes, and from 1.00 to 1.14 s without (samples of 8 s). All
  tabulated runs used CUBIC.

## Staleness 2 diverges at the default learning rate

We suspected a defect in the overlap of steps. A loop in one process reproduces the failure without any worker or
orchestrator: the reference workload's 400 members and quotas, the product's update rule, directional vetoes, and
gradients taken from an older entry of a list of models. Three seeds:

| Variant | Loss at step 120 | Cosine of consecutive steps' updates |
| --- | --- | --- |
| Staleness 0 | 0.13, 0.16, 0.16 | -0.2 to -0.3 |
| Staleness 1 | 0.17, 0.19, 0.24 | 0.3 |
| Staleness 2 | 1.20, 1.40, 1.40 | 0.6 |
| Staleness 2 without rules | 1.39, 1.39, 1.41 | 0.4 to 0.5 |
| Staleness 2 from step 60 | 0.25, 0.30, 0.31 | |

With staleness 2 the loss at step 20 was 1.4 to 6.5, above its initial 1.39. Switching at step 60 also raised it, from about
0.3 to between 0.7 and 1.0, so a lossless warm-up is no remedy. The negative cosine shows that lossless steps already
overshoot, and a delay lowers the largest stable rate: on a quadratic loss, to 50% for one step and 31% for two. The
remedy is a lower learning rate.

## Loss of a region

Rounds 2 and 3 with regional routes; latencies cover the 10 s of the partition.

| Event | Commit gaps (s) | Read p99 (s) | Edit p99 (s) |
| --- | --- | --- | --- |
| None | 0.5 to 1.6 | 0.8 to 1.2 | 1.7 to 2.6 |
| Region without the leader | 1.5, 1.9, 2.0, 2.0, 2.3, 2.8, 3.3, 4.4 | 2.2 to 5.2 | 1.5 to 5.1 |
| Leader's region | 4.4, 4.5, 4.9, 5.4, 6.1, 6.3, 6.4, 7.3 | 1.3 to 5.6 | 1.6 to 6.1 |
| A region returns | 1.5 to 4.4 | 0.9 to 2.5 | 1.1 to 4.0 |

The standby acquired its epoch 2.0 to 3.9 s after the partition. If etcd must elect a leader first, the failure timeout
starts again afterward, because no leader could have sent a heartbeat meanwhile. Loading the state and the first
traversal took another 1.7 s. The timeouts were kept: no run had an epoch change without a fault, and 0.9 s is already
only 11 round trips for etcd. Without regional routes the gaps were 6 to 18 s, presumably because many agents must first
connect to other workers.

## Distant members

`workloads/distant-members.toml` on the same machines without site delays, one 45 s run each. Earnings are the mean of
the 40 members relative to the other 360, with a standard error of 0.02. Every member was applied in every step.

| Scoring | Added latency | Staleness | Step (s) | Earnings |
| --- | --- | --- | --- | --- |
| sampled | 0 | 0 | 0.15 | 1.003 |
| sampled | 200 ms | 0 | 0.67 | 1.001 |
| sampled | 200 ms | 2 | 0.23 | 0.967 (did not learn) |
| direct* | 0 | 0 | 0.33 | 0.984 |
| direct* | 200 ms | 0 | 0.66 | 1.021 |

Two exchanges account for 0.4 s. The rest is consistent with one hedge per step for a distant member's straggler.

## The design in release 0.5.0

### Configure a deployment

In the [inventory](../docs/deployment.md#the-inventory), set `round_trip_seconds` and each host's `region`.

- Use five replicas, at most two per region. Put orchestrators and API servers in at least two regions.
- Give each region two or more worker hosts, with cores in proportion to its members.
- Each member adds `region = "east"` at the top of every node's `agent.toml`. The workers of that region then serve
  it, and other workers only while the region has none. An unknown or missing region selects among all workers.

The members of a lost region are skipped until their agents reach a worker again.

With a round trip above 20 ms, the orchestrator plans further ahead, so a profile edit's `effective_step` is a few steps later. A step that
begins after an edit was acknowledged always uses that edit.

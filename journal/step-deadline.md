# Closing steps early

## Problem

With one node per member, no sibling answers for a straggler. In `workloads/single-node.toml` about one node stops per second, and each
made a step wait for a timeout of more than a second. The rate was under 1 step/s, against 6.0 to 7.0 without stragglers.
With MiniLM the opposite happened: healthy nodes that waited for a core answered no ping for a second, and were skipped.

## Design

`scheduling/deadlines.py` states the rule, and [catching up](catch-up.md) makes a wrong guess free for the member.

| Question | Options | Choice |
| --- | --- | --- |
| Who decides? | Each worker; the leader | The leader. Waiting is free while any other worker is busy, and only the leader can bound the skips of a step to 1% of its visits. It costs one small message per worker and step. |
| What shows that a node has stopped? | Its lateness; an unanswered ping; the others' progress | All three together. Only the last eighth of the visits is pinged. |
| How long is the grace period? | A fixed fraction of the step; one that shrinks with the number of members | 150 visits' share of the time. Failures per step grow with the members, so the loss stays the same fraction. |
| Small cooperatives? | The same rule; the timeouts; a silence timeout that follows the evidence | The [last](#small-cooperatives), up to 110 visits. One wrong skip is then more than 1% of a step. |
| A node whose route has grown? | Admit it at once; after a probation | After 64 times its ping, or one per member. It looks like a node that is delayed for 20 s, of which a large cooperative always has a dozen. |
| A new leader? | Copy the estimates to it; let the workers keep them | The workers keep the last plan. That replaced the special hedge of a takeover. |

The other worker of a late member's route suspends its nodes too, until they answer. Otherwise the leader moved the member, and the step waited a second time.

## One slow step caused the next

The first version passed its tests, and did not help: a cluster stayed at one step per straggler's delay. While a step waits for one delayed node, newly delayed ones complete too.
There were four ways in which such a node was then awaited again:

1. The grace period followed the previous steps' duration. It now follows the bulk of the step's own visits.
2. The delayed visit raised its member's expected time. An overdue visit is no longer measured, and a spike of the round trip is no work.
3. More than 1% of the visits were then missing, so the step could not close. It now waits only for the silence timeout.
4. A node that failed in the first step, whose timeout is 10 s, returned after any ping below 10 s.

| Version | `single-node.toml` | `2000-members.toml` | 240 members of a narrow model on 4 cores |
| --- | --- | --- | --- |
| Release 0.4.0 | 0.8 | 0.35 | |
| Deadline from the previous steps | 4.9 (7.9 without stragglers) | 0.40 | 0.43 |
| With 1 and 3 | | | 2.45 |
| With 1 to 3, except spikes | 6.6 | 0.75 | 2.82 |
| With all four | | 1.93 | |

Cells are steps per second of one run each, with other speed work between the rows of the first two columns, which had 32 cores. In the last run, the first eight steps took 1.3 to 5 s and most later ones 0.43 to 0.56 s, which is the limit of the CPUs.

## The first steps of 2,000 members

`experiments.straggler_model` runs the production leader and shards in virtual time, with costs that give 2.17 steps/s without stragglers. It reproduced the slow first steps, and showed which node each had waited for.
Cells are steps per second in the 30 s after five steps. Each row includes those above it.

| Change | Seeds 1 to 6 | Mean of seeds 1 to 3 |
| --- | --- | --- |
| None | 1.97, 1.27, 1.10, 1.40 | 1.45 |
| After a visit of more than two seconds, a ping decides whether the node is too far or only transfers slowly | 2.03, 1.53, 1.30 | 1.62 |
| A silence is brief only if it ends before its request's timeout. It used to count from the failure, so half of the nodes that had timed out in step 0 were awaited for 48 steps. | 2.17, 1.73, 1.57, 1.77, 1.47, 2.17 | 1.82 |
| A member's other worker readmits its node only after a prompt ping. The limit was the hedge time, which a timeout in step 0 raises to 2.8 s. | 2.17, 1.67, 2.17, 2.10, 1.97, 2.17 | 2.00 |

Three further designs were tried:

- **Excluding every node whose first round trip exceeds a second** gave 2.17, 2.07, 2.17, 2.13, 2.00 and 2.20, instead of the last row's change. It would exclude a healthy member at 1.5 s for 96 s, so it was not kept.
- **Periods after three visits from twice a step's duration,** instead of four times, changed no seed.
- **Forgetting the earlier steps' misses after a step that could not close** changed no seed either. We had taken that count for the cause of the long runs of slow steps. The rule also kept a step from closing once it had briefly exceeded the limit, and was removed again.

### Three steps of ten seconds

A trace of `2000-members.toml` showed that steps 0, 1 and 2 took 11.9, 10.8 and 10.1 s, and steps 3 and 4 2.7 s each. A member without a measured round trip had no silence timeout, because a ping might wait for a transfer of any length.
Each such step was long enough for one of those members to recover and stop again, which caused the next.

Its last usable node now gets a ping ahead of the request, and fails if that is unanswered for two seconds plus `min_deadline_seconds` or a typical visit. If the pong and the visit both take more than two seconds, the node is suspended at once.
Suspending it on the late pong alone skipped healthy nodes of a slow model, and a ping for every node doubled the hedge time of those with siblings.

**This lowers the benchmark's figure in the model,** from 2.17, 1.67, 2.17, 2.10, 1.97 and 2.17 steps/s to 1.90, 1.83, 1.97, 1.90, 1.70 and 1.70, although training is further at any time.
Nodes that are delayed by one to two seconds from the start count as distant. Their episodes of 20 s used to end within the slow first steps, and now reach into the timed interval, where steps 8, 12 and 16 wait for them.

## Long visits

Both MiniLM workloads were invalid, and a quarter of their cores were idle. We had suspected the penalty for slow nodes, which played no part.
The straggler model reproduced both faults once its visits took 0.6 to 3 s, as on shared cores, so that a step without stragglers takes 3.05 s.

- **A late pong restarted the silence.** A node that was delayed by 1 to 3 s answered every ping, so each step waited for its reply. After a pong that exceeded the silence timeout, the next ping now has a quarter of a second.
- **A node fails as its step ends.** If the step was long, the node had recovered more than five seconds earlier, but the next step skipped it before any ping had been answered.
  Such a visit now starts an eighth of a typical visit after the failure, if that is at least 0.1 s.
- **After a brief failure, a node had its whole timeout,** which is four typical visits. A failure is now brief only if it ends within a second, and it extends the silence timeout by three seconds or more.
- **Every step ended with an eighth of a visit without any reply,** in case the silent node was queued. That wait now follows only replies of nodes that answered no ping promptly, if the silence has lasted two timeouts.

| Straggler model, 400 members of one node | Mean of steps 3 to 23, s | Healthy members skipped |
| --- | --- | --- |
| Before | 4.16, 4.64, 4.40, 4.59 | 9, all after a step of 10 s |
| The first two changes | 3.42, 3.43, 4.32, 3.43 | 0 |
| The first three | 3.82, 3.42, 3.44, 3.47, 3.63, 3.47 | 0 |
| All four | 3.91, 3.32, 3.34, 3.33, 3.50, 3.51 | 0 |

The rows also differ in their treatment of unmeasured members. The [runs at full size](encoder-products.md#after-the-changes-to-the-deadline) are with the other measurements of that model.

## Small cooperatives

Without a grace period, a step waited `min_deadline_seconds` for a stopped node. The silence timeout is now four typical visits, or four times the longest recent delay of any pong.
Few visits cannot show a rare delay, so it starts at `min_deadline_seconds`, and that bound falls to a half after 2,048 visits and to a tenth after 18,000.
A step that lacks more than 1% of its visits uses the same timeout, which replaced the multiples of the grace period.

| Straggler model, steps/s in 60 s, seeds 1 to 3 | `min_deadline_seconds` | The silence timeout | No stragglers |
| --- | --- | --- | --- |
| 16 members | 21.0, 21.0, 21.1 | 22.3, 22.1, 21.4 | 22.4 |
| 100 members | 12.5, 11.1, 13.0 | 16.0, 15.6, 16.0 | 16.3 |

The first version followed the steps and the visits' durations. On four busy cores, a visit of 4 or 16 members exceeded its usual time by up to 0.4 s, mostly by computing, so the timeout never fell below a second.
Pongs of 12 members there were delayed by at most 0.13 s. In that valid run of 90 s, a step with a stopped node took 1.0 to 1.2 s in the first 30 steps, and 0.35 to 0.68 s afterward.

A node's own shortest ping extends its timeout, and a node that has never answered gets `min_deadline_seconds`. Without that, the simulator skipped the distant standby of a nearby node.

The price is a slow start: three members at 10 steps/s need a minute to halve it. A fixed lower bound would be quicker, and would skip healthy members on hosts that stall.

## Measurements

Each row is one valid run of fe90264f on 32 cores. The host's wait was 2 to 15 s.

| Workload | Steps/s | Target | Mean step without a late member, and with one |
| --- | --- | --- | --- |
| `2000-members.toml` | 2.07, against 0.40 for release 0.4.0: **5.2 times** | 6 times | 0.436 and 0.503 s |
| `single-node.toml` | 9.07, against 8.75 without stragglers | 85% | 0.108 and 0.130 s |

Stragglers also remove 6% of the visits, which is why the second rate can exceed the one without them.
With 2,000 members, a scheduler that never waited would reach 2.29 steps/s, or 5.7 times, so the target also needs a cheaper visit. Of the remaining tenth, two steps of about 2 s at the start of the interval cost nearly all.
Step 2 of that run took [10 s](#three-steps-of-ten-seconds), before the timed interval.

With 400 members of one node, the straggler model gives 8.0 to 8.1 steps/s, and 8.1 without stragglers. With one member at 0.9 s, it gives 6.77, 6.73 and 6.75 in the first minute, or **84%** of 8.0, and gave 6.1 when the [bound on early periods](period-pay.md#the-first-minute-with-one-distant-member) was 2.
The loss is eleven waits of 0.8 to 1 s, of which that bound causes five.

## Hedges on links

A hedge after 1.25 expected visits ends the step on slow links: it was the last visit in 40% of the steps of `protected-internet.toml`. A ping now precedes the request, and its absence starts the hedge.

| Limit for that ping, 44 protected members on 4 saturated cores | Needless hedges per step |
| --- | --- |
| 1.5 shortest pings and half of the visit's work, with a second ping at the request | 9 |
| 1.25 shortest pings and the 97th percentile of the worker's recent delays | 2, half of them from the ordinary timer |

We had expected a pong to be much quicker than a visit. On busy cores it is not, and the benchmark's link holds it in the agent's own event loop. The gain of the second row by itself was not measurable on 4 cores.

## A hedge that overtakes a split visit

The simulator skipped a healthy member as `slow_nodes` after its round trip had grown to 0.55 s. One of its two nodes could not run the trunk, so it needed two round trips, and lost to the hedge on the other.
The wait before that hedge counted as an overrun. If the overtaken node has replied and can only run split visits, up to one round trip of the winner now counts as distance. That bound keeps a nearby member from delaying steps for free.

One case remains. A member whose round trip had grown from 0.05 to 0.48 s missed two steps just after its workers had restarted, while its estimate was still the old one. It then caught up. We tried no fix.

## An earlier attempt

Commits 07ddbbf and e78ba52 let each worker decide, and only while four members had each missed four consecutive steps. That gave 2.1 to 4.4 steps/s, 45% of the rate without stragglers, and cost briefly silent members pay.
Without its ping, it skipped a healthy member in 13 of 150 simulator seeds.

## The design in release 0.5.0

### When a step closes without you

A step closes without you if the other members have answered, and your nodes answer neither their request nor a test message, called a **ping**. It waits for your round trip, and then:

| Step | Wait |
| --- | --- |
| It has more than 110 visits, and lacks less than 1% of them | A third as long as the other visits took at 400 members, and less with more members |
| Any other | Four typical visits, or four times the longest recent delay of any ping. A new leader waits longer, until it has measured a few thousand visits. |

If you return within about a second, your next 48 visits have no grace period, and wait at least three seconds longer for a ping.

In any cooperative, a request also fails about a second after your usual time. With a large model, that limit is several times the length of a typical visit of your size, and it grows if every visit of a step misses it.
The operator can raise it with [`min_deadline_seconds`](../docs/configuration.md#service-processes). With a small model, nodes that always compute for about two seconds are always late, and earn nothing.

A node that missed a step is visited again once it answers a ping promptly. After repeated misses, pings are up to a minute apart.
If its pings stay slow, it counts as distant after at most 64 times their duration, and your period grows. A round trip of more than two seconds is too long.
In a cluster's first step, a node that is delayed by less than that counts as distant at once.

# Periods instead of lags

The batch is [no longer constant](independent-visits.md).

## Problem

[Lags](late-members.md) paid a stale gradient a quarter of a fresh one or less. Hiding that took 23 mechanisms and six estimates of a member's
latency. They skipped healthy members, failed liveness in nine simulator seeds, and let one member at 0.55 s cut everyone's rate to 40%.
Commit 97bd8c8 holds that design.

## Design

A distant member sends a fresh visit of `period` times its quota once per period, and the others keep the batch constant.
No visit outlives its step, which deleted suspension, deferral, the lag planner, sample reservations and the loosened cursor checks.

| Question | Options | Choice |
| --- | --- | --- |
| What does a period follow? | The visit's duration; pings; the wait minus the time spent on either host | The last. A larger visit does not help a node that computes slowly: its duration would grow with its period until it always timed out. Pings miss the transfer time, and cost messages. |
| What about slow nodes? | Only the timeout; fewer visits of the usual size | Fewer visits (`slow_nodes`). With only a timeout, one member could hold everyone to one step per second. |
| When may a period change? | At any due step; only at a multiple of both values | The second. Each step's quota is then supplied exactly once, so alternating between periods gains nothing, and the audit can check it. |
| How do the others fill the batch? | Scale their quotas; one sample each and the rest in proportion | The second, with systematic rounding. Scaling rounds small quotas to zero. |
| Does a worker keep estimates? | Its own, as before; none | None. The plan carries the leader's, so a member that moves keeps its timers. |
| When is a broken link tried again? | After a backoff; when its ends have reconnected | Workers keep reconnecting and report the link in their status. A backoff stalled commits at every retry. |

Alternating halves were rebuilt only as a [prototype](#one-machine), which gained nothing on one machine. They had gained 14% on 32 hosts in one pair of runs.
Across three regions, 97bd8c8 reached 4.8 steps/s with them, and periods reach 4.2 on other machines. We did not time the two side by side,
so the 10% that would justify them is not ruled out there.

## Each change by itself

Eight hosts with 8 cores, the reference workload, one run of 25 s each, before the [cheaper visit](visit-cost.md) and the [shared probes](probe-exchange.md).

| Change | Commit | Hedges per step | Local visits of nearby members | Steps/s |
| --- | --- | --- | --- | --- |
| a440644, for comparison | | | | 5.56 |
| Periods; a node is kept for 16 visits; the hedge follows the median visit | a248a8c | 7.8 | 51 | 5.72 |
| The hedge follows the 90th percentile; local visits need 32 slow round trips | 711ffd7 | 1.4 | 0 | 6.24 |
| Smaller estimators and shared probes | 888aca5 | 1.7 | 1 | 7.44 |
| The cheaper visit | b21664c | 1.2 | 0 | 8.92 |
| Three workers per host instead of four | | 0.6 | 0 | 9.08 |

On one machine with AVX2, keeping a node for 16 visits lowered the siblings that win per step from 2.4 to 0.5; other changes were in between.
With a new node in every step, every failure of any node cost a hedge. Ten workers instead of 16 gave 6.05 against 6.20 steps/s, and a read p99 of 41 against 56 ms.

## Wrong guesses

- **That a long period is fair.** A visit with a sixth of the batch earns a fifth less per sample, and a few early steps hold most of the credit
  ([measurements](period-pay.md)). Both are bounded by `max_period_share`. One member of 400 at 0.9 s would need period 64 to leave the others 85% of their rate.
  Before the bound (2cf6411) it left 94%, in one run. With it, the period ends at 16, which leaves about 65 to 75% by calculation. We chose the pay.
  Scoring one large visit as several small updates would remove the conflict, but needs several entries per member and step.
- **That a slow member can wait a number of steps.** Steps that also waited for a distant member stretched that to a minute after a recovery,
  in 4 of 1,260 seeds. It now waits a time.
- **That subtracting the sockets' queues removes all waiting for the service.** With 4,000 members on hosts with up to 50% steal, 44 nearby protected members got periods: a large transfer also waits for its hosts.
  A node that has answered a ping within 4 ms in its last 16 visits now causes no period. A slow link that close to the service therefore delays every step.
- **That prompt pings identify every nearby node.** With that rule, five members still got periods after faults on those hosts. We have no trace of them, but a unit test shows the gap:
  a congested host answers no ping within 4 ms, and the sibling that takes over after a fault was never pinged, so eight slow visits sufficed. Members at 40 ms got periods on saturated cores in the same way.
  A node that has completed a visit within 60 ms now stays nearby until its round trips since then add up to 32 steps, and a sibling starts with that state.
  At 0.3 s and steps of 0.6 s that takes 64 visits, and at 0.9 s and steps of 0.1 s only four. A longer fixed history would have delayed the second case too. This has not run on many machines.
- **That two timers suffice for a slow model.** Its visits mostly wait for a core, so the timeout is several seconds, and each absent node cost that much:
  6.4 s per step instead of 1.7 with MiniLM. A long request therefore also fails when its node does not answer a ping.
- **That a member has one distance.** A node that was delayed in step 0 made its member seem distant, and stayed in use. Nodes are now compared by their pings.
- **That a filter can remove queueing from a round trip.** The least of five gave 51 nearby members local visits on busy hosts. Requiring 1.5 s of consecutive
  evidence still gave nearby members a period in two of three runs with 20 skills, whose median round trip on one machine was 110 ms. Also requiring twice the lower quartile
  failed in three of three runs of 400 members on 8 cores: a worker reads no reply until it has sent all requests, so its first members always wait longest.
  Commit 46362ec holds these filters. Both ends now subtract the time for which a message waited in their socket, which Linux reports as `tcpi_last_data_recv`.
  On those 8 cores, a nearby member's visit then took 250 ms and its round trip 2 ms, with a 99th percentile of about 10 ms, and the run was valid.
  The call costs about 1% of a worker. It replaced both filters and a second estimate. We also merged the history of spikes into that of overruns,
  but a member with earlier overruns was then skipped when its route became longer, in 1 of 10,080 simulator seeds, so we separated them again.
- **That short computations cannot starve a heartbeat.** With the 10x model, each request, trunk pass and update took 15 to 25 ms, and a worker ran 80 of them in one iteration of
  its event loop. The leader declared it failed after 1 s, and 73 epochs committed nothing. We had blamed memory. Work now starts for at most 0.1 s per iteration,
  which the reference workload rarely reaches. The same run then had no abort, and was valid. A simulator that yields at random at those points passed 200 seeds;
  that change was not committed, because it would alter the runs of the recorded seeds.
- **That 10,000 passing seeds leave no liveness failure.** The next 10,080 had two, which are now tests. In seed 703645, a member with earlier overruns was skipped as slow when its route became longer.
  In seed 706276, an agent left its worker because another worker sent an outdated route. An agent now keeps the routes of all connected workers.

`workloads/internet.toml` is now bounded by the room in the fullest step, in which all periods are due. Periods of 4, 8 and 16 for round trips of 120, 200 and 300 ms would need twice that room, and so a batch that may vary. That was not tried.

## One machine

On 32 cores with AVX-512, a step takes 87 ms and 2.05 CPU seconds, so a quarter of the cores' time is idle. Twice the rate of a440644 would take 89% utilization.
The median worker never idles during a step: it computes for 64 ms and waits 23 ms for a core, in an instrumented run. Its requests are sent after 29 ms, the probes are ready
after 32, its last visit ends after 73, and its last verdict after 82. These variants alternated within one run, except for the first. None was committed.

| Variant | Change of the step, ms |
| --- | --- |
| 19 workers instead of 11 (one run each; the read p99 rose from 36 to 45 ms) | -6 |
| Scores at idle priority | -0.5, -3.7, -1.3 |
| Hedging after 0.65 expected visits | +2.4, -1.9, -1.4 |
| Members with rules and large quotas first | -2.3, +0.7, +1.6 |
| Agents at idle priority; workers at the highest priority | +8; -1 |
| Each worker pinned to a core | -7 |

Pinning had [lost before](host-arena.md), and would make the workers of two clusters on one machine share cores.

We then tried to fill the idle time with another design. In the prototype of commit 1cebcb3, every second worker starts its visits on the previous model, and the halves alternate.
Rules and scores still use the parent model. Its entries do not record the lag, so its runs are invalid, but their speed and loss are real.
The table has 200 members on 16 cores with AVX-512, for seeds 1 to 3, in runs of 20 s. The first three rows alternated, and then the last two. Other jobs used the machine's other cores.

| Variant | Steps/s | Seconds to the loss target | Read p99, ms | Steal, s |
| --- | --- | --- | --- | --- |
| 6 workers | 9.1, 9.5, 9.3 | 8.5, 10.1, 10.3 | 40, 37, 36 | 25, 8, 42 |
| 6 workers, alternating halves | 8.7, 9.2, 9.8 | 8.5, 10.1, 9.4 | 40, 37, 35 | 50, 6, 9 |
| 8 workers | 9.7, 10.7, 10.2 | 7.3, 8.9, 9.5 | 43, 41, 40 | 6, 7, 10 |
| 8 workers at niceness 5 | 10.6, 9.4, 9.9 | | 34, 38, 35 | 2, 11, 6 |
| 11 workers | 9.5, 9.4, 10.4 | | 51, 56, 48 | 10, 2, 4 |

Alternating halves cannot help here, because each worker is already busy for a whole step. A single earlier run had shown a large gain, which we attribute to the machine's changing load.
With 8 workers, we also switched the affinity at random every 1.5 s within one run. The rates, each with a standard error of 0.2, were 10.1 without pinning, 10.2 with a core or a set of cores per worker,
10.0 with the scorers excluded from those cores, 10.2 with the scorers at niceness 10, and 10.6 with both pinning and that niceness.

The gain of more workers did not carry over to 400 members on 32 cores. With 16 workers at niceness 5 (commit 14a7520), three runs gave 10.0, 8.5 and 9.7 steps/s, against 9.3, 8.4 and 10.1 with 11 workers.
Their steal was 5, 48 and 64 s, against 17, 39 and 16. With AVX2 and without the niceness, 16 workers gave 6.6, 7.0 and 6.3 against 6.7, 5.7 and 6.0, but the read p99 was 55 to 60 ms instead of 43 to 49. The default stays at 11.

## Many hosts

On 32 hosts, in ms after the model arrives, median host / last host:

| | Own probe | Last visit | All probes | Host's sum | Step |
| --- | --- | --- | --- | --- | --- |
| Default | 28 / 49 | 29 / 46 | 53 / 68 | 58 / 75 | 94 |
| The owner splits its probe into four jobs | 19 / 42 | 34 / 51 | 46 / 62 | 52 / 70 | 91 |
| That, and the draw starts 20 ms into the next step | 18 / 42 | 31 / 47 | 45 / 60 | 51 / 70 | 89 |

Neither variant changed the rate beyond noise (10.2 and 10.0 steps/s for the first two), and neither was committed. Each stage waits for the slowest of 32 virtual machines, which
takes twice as long as the median one. Without any probe, the last visit and the collective alone would take about 70 ms, so 15 steps/s are out of reach on these machines.
Two workers per host gave 9.0 steps/s, and three 10.0. Moving members off a slow host gave 10.0 against 9.3, one run each.

Across regions, two hosts of one region needed 170 ms for their sums and the other four 105 ms, and the collective 56 ms more. We did not find out why those two were slow.
MiniLM gains nothing from 64 to 256 cores. Its members have one node each, so in most steps one of them has just become absent or delayed, and the step waits over a second for it.
That cause is inferred from the timers, and was not traced.

## The design in release 0.5.0

### What a distant member earns

Under the default [smoothed settlement rule](../docs/pay.md#settlement-rules), members with periods of 2 to 128 earned 96 to 100% of the pay per example of nearby ones in three runs of
`experiments.period_pay`. Members that missed 5% of their visits earned 99 to 100%. The `monthly` rule pays raw scores, which are lower for a large visit, so it allows only shorter periods.

### How periods affect the others

The service chooses the shortest periods at which waiting for all distant members together lengthens the average step by a sixteenth at most. Periods start after a member's first three to eight visits.
Four limits can keep a period shorter than that, and the others then wait longer:

- **No period makes a protected node's visit larger than half of its rows,** or raises the noise floor.
- **Each step keeps its size.** If two fifths of the members or more are equally far away, every step waits for them.
- **A period adds at most a third of a step's examples to a visit,** because a very large visit scores less per example.
- **A period is at most 4 in a model's first 32 steps,** which hold most of the early credit, and later at most the model's steps so far.
  Under the `monthly` rule, both of these bounds are a sixteenth.

The operator can limit periods further with `guildhall training policy max_period=8`.

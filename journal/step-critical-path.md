# The critical path of a protected step on links

## Problem

`protected-internet.toml` ran at 2.1 to 2.8 times the rate of release 0.4.0, against a target of 2.5, with half of the cores idle. The reference workload ran at 1.2 to 1.3 times, against a target of 2.
The [previous timeline](step-timeline.md#four-workloads-at-commit-35d6a593) gave medians over all steps. On links, even and odd steps visit different members, so those medians described neither.

## Where the time goes

One run each of 30 s, before the changes below, with `experiments.step_timeline`, `experiments.function_profile` and `experiments.cpu_profile` together. Both were valid.
The machine had 32 Zen 3 threads, which waited 15 s for the host in 194 s. Times are medians in ms, and count from a step's parent model. The limits are [those counted before](step-timeline.md#four-workloads-at-commit-35d6a593).

| | Protected on links, even steps | Odd steps | Reference |
| --- | --- | --- | --- |
| Steps per second | 2.63, over both | | 7.73 |
| Visits | 395 | 276 | 400 |
| **Step** | **444** | **279** | **130** |
| Limit of the multiplications and AES; of the links | 50; 195, over both | | 42 |
| Today's CPU time on 32 cores | 206, over both | | 110 |
| Request sent: 50%, 90%, last | 93, 167, 206 | 76, 126, 160 | 28, 59, 79 |
| Reply received | 192, 248, 422 | 145, 193, 259 | 74, 91, 113 |
| Worker has all its verdicts | 297, 384, 423 | 204, 237, 260 | 108, 121, 125 |
| Long tail of the verdicts | 175 | 67 | 10 |
| Protected sum requested; received | 426; 434 | 263; 270 | |
| Committed, beside the next step | 599 | 478 | 366 |
| Mean of the first 90% of visits: waiting for the request | 91 | 70 | 29 |
| On the link | 64 | 46 | 0 |
| Computing | 11 | 12 | 4 |
| Waiting for a core or the worker | 17 | 14 | 39 |
| Waiting for the verdict | 4 | 4 | 19 |
| Largest part of the last visit, % of steps: its link | 72 | 18 | |
| The wait for its request, a core or its worker | 8 | 48 | 86 |
| A straggler, and a second node | 18 | 18 | 7 |
| Its passes, or its verdict | 3 | 18 | 7 |
| Idle cores | 14.8, over both | | 5.3 |
| Read p99; edit p99 | 37; 41, over both | | 43; 59 |

Disk time was not recorded in these runs. The replicas' `fsync` calls took 15 to 21 ms in the previous timeline, beside the next step.

| CPU ms per step | Protected on links | Reference |
| --- | --- | --- |
| **Agents** | **3,550** | **1,310** |
| The visit's passes | 800 | 710 |
| Rules: passes; decoding probes; the rest, with first checks | 300; 170; 190 | |
| Noise and rounding; the mask; scaling | 230; 150; 100 | |
| Decoding and verifying the model, and rounding the gradient | 210 | 80 |
| Sending | 170 | 140 |
| Outside Python functions: receiving, TLS and other threads | 580 | 200 |
| **Workers** | **1,310** | **890** |
| Encoding and sending requests and models | 320 | 130 |
| Choosing nodes, and timers | 120 | 100 |
| Products of shares; the trunk and updates | 150 | 360 |
| **Scorers** | **570** | **980** |
| Probes; rules; scores | 260; 0; 0 | 210; 310; 170 |
| **Custodian** | **430** | |
| **Replicas, etcd, API servers, orchestrators and the client** | **740** | **340** |

**The last visits of an even step were cable members whose request left after 150 to 195 ms,** and which then spent 200 ms on their link. The probes had reached every worker after about 90 ms.

## The cause

A worker yields to its event loop between two members while a probe is missing. It tested that by whether the probes' futures were done. A future is done one iteration before its callback runs, and only the callback returned the waiting members to the queue.
So after the last probe the worker sent all remaining requests without yielding, and the members that needed that probe came last, however slow their links. That happened whenever the worker still had other members to start.

We first blamed the probes' latency, then the estimates of round trips, then workers that wait for a core. The experiments below tested those guesses, and the cause was found only after them.
The clue was that the same few members ended most even steps, and always started just before their worker's last request.

## Changes

| Change | Gain by itself |
| --- | --- |
| The worker yields until the last probe's callback has run | **Not measured at full size.** Its test fails without it. The late requests cost an even step up to 80 to 100 ms. |
| A member yields to a slower one that lacks a probe for their whole difference in round trips, instead of a third | Even steps -18 ms (standard error 12), or -15 (7) without outliers; odd steps +2 (4). A worker that waits runs the callback, so part of this is the first row's gain. |
| From 128 members on, one or two change their node per step instead of four to eight | 404 instead of 419 KB downloaded per visit, in separate runs. We estimate 1.5% of the CPU time from [the earlier change](dispatch-order.md#changes-of-node). |
| A later probe no longer puts its members ahead of slower ones | Within the noise: +14 (12) and -3 (4) |
| The processor's name is read once per process | 0.9 ms of each worker at the start of a protected step, from the profile |
| The coordinator adds shares as they arrive, and omits sums of zeros | Not measured; we estimate 3 ms per step |

With 50 protected members on four shared cores, the first two rows together gave 2.72 and 3.32 steps/s, alternating with 2.92, 2.92 and 3.20 without them. That is within the noise of that machine.
Their third run gave no result, probably through the limit of 90 s that we had set for the whole command. Its output was not kept.

A member of a large cooperative now keeps a node for 128 or 256 visits. Nodes are still chosen in proportion to their sizes, and each entry records its node.

## What failed

One cluster chose each variant independently at random in each step, and a linear regression gave the effects. `protected-internet.toml` ran for 130 s, and the virtual CPUs waited 108 s for the host in 412 s of three workloads.

| Variant, change in ms | Even steps | Odd steps | Last probe's arrival, even steps |
| --- | --- | --- | --- |
| Mean | 452 | 266 | 87 |
| Standard error of each effect | 12 | 4 | 3 |
| One message per probe to the workers instead of two | -7 | +4 | 0 |
| The coordinator at niceness 0 | +23 | 0 | -9 |
| The probes' jobs at niceness 0 | +19 | -4 | -20 |
| Workers at niceness 6 | +41 | +2 | +8 |
| 32 jobs for the probes instead of 16 | +21 | +5 | -5 |
| The held-out loss after the probes | -5 | +1 | -8 |
| The draw after the probes | -6 | -11 | -9 |
| Models sent to the members that yield | +5 | +6 | +18 |
| Pings to all members at the start | -25 | -3 | -2 |

**Earlier probes did not shorten a step,** which the cause explains. The draw after the probes and the pings are the only candidates, and neither was confirmed.
A second run compared them and three rules that hold faster members for once or twice the probes' time. Its virtual CPUs waited 3,177 s for the host in 306 s, and its standard errors were 40 to 70 ms, so it decided nothing.
In that run, the later draw lengthened the steps by 96 and 28 ms. None of these variants was kept. The same variants on `protected.toml` were all within 15 ms of its 279, with no consistent gain in even and odd steps above 7 ms.

| Variant on the reference workload, in blocks of four steps | Change of a step of 129 ms, standard error about 1 |
| --- | --- |
| Workers at niceness 6; under `SCHED_BATCH` | 0; +1 |
| The coordinator at niceness 0 | 0 |
| Probes and rules at niceness 5; scores at 15 | 0; -1 |
| Members with rules first | 0 |
| Handling replies between two requests | +7 |

| Not built | Estimate |
| --- | --- |
| An uncompressed lowest byte plane in a probe | 130 microseconds per probe, measured on Zen 5, or 0.7% of the CPU time. A probe would grow from 148 to 160 KB. |
| Expanding the mask in pieces that fit a cache | 0.7% of the CPU time |
| Caching a member's usable nodes, timers and claimed profile | 2% of the reference's CPU time |

## What stands in the way

**The reference workload is bound by CPU time, and its rate did not change.** No order or priority moved it by more than 1%. A step needs 3.5 CPU seconds, of which 1.5 are compiled passes near the multiplication rate.
Twice the rate of 0.4.0 allows 2.4 with no idle core. That would take more than half of the other 2.0, in which no function exceeds 3% of the step. `internet.toml` has no protected members, so it is [still bound by its periods](step-timeline.md#what-stands-in-the-way).

On protected links, an odd step is bound by CPU time too. An even step needs the probes' 55 ms, its slowest link's 264 ms on average, and about 35 ms of passes and sums, or 355 ms. A straggler among the slowest members adds about 25 ms on average.

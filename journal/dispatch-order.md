# The order of a step's requests, and the idle cores

## Problem

[The timeline](step-timeline.md#four-workloads-at-commit-35d6a593) shows a quarter of the cores idle without links, and half of them with links.
On links, steps alternate. An odd step visits the fiber links and is bound by the cores. An even step also visits the cable links, and ends with one of them. In a trace of 56 members on four cores,
that visit waited 80 ms for its request and 110 ms for a core, and spent 195 ms on its link. It needs its probes first, and meanwhile the workers had filled the cores with faster members' models and visits.

[A later trace](step-critical-path.md) found a bug that sent the slowest requests last. It also changed the yield and the interval between changes of node that are chosen below.

## Method

Equal runs differ by a tenth, and the rate drifts as the model learns. So one cluster switched between the variants in random order every 2 to 5 s, and a figure is the mean of a variant's four to seven windows.
The machine had 32 Zen 3 threads, which are probably 16 cores, and Linux 6.18. A difference under 4% is noise.

## The kernel's scheduler

We guessed that the kernel leaves cores idle while agents queue on others, or that agents delay the workers. A local cluster runs its agents at niceness 10.

| Setting | Reference, steps/s | Idle cores | A step's worker time, ms: running, waiting for a core | `protected-internet.toml`, steps/s |
| --- | --- | --- | --- | --- |
| Unchanged | 7.03 | 7.4 | 809, 468 | 2.65 |
| Agents at niceness 19 | 6.90 | 7.6 | 904, 238 | 2.53 |
| Agents with time slices of 40 ms, so that a visit is not interrupted | 6.98 | 7.6 | 813, 479 | |
| Both | 7.06 | 7.6 | 891, 223 | 2.50 |
| Both, and scorers at niceness 6 | 7.10 | 7.2 | 902, 211 | |
| Each member's agents bound to one core | 6.99 | 6.6 | 854, 422 | |
| That, niceness 19 and long slices | 7.14 | 6.8 | 921, 201 | 2.66 |
| The same with groups of four cores | 7.19 | 6.9 | 914, 197 | |
| Agents under `SCHED_IDLE` | 6.24 | 9.2 | 974, 74 | 2.45 |
| Workers at niceness -10 | 6.62 | 8.3 | 928, 190 | 2.56 |
| **Agents at niceness 0** | **7.80** | 6.9 | 731, 423 | |

The host was busy during the reference run. **Both guesses were wrong.** Workers that never wait are no faster, because they then use a fifth more CPU time: they wake for each reply, and run while both threads of their core are busy.
With 20 workers instead of 11, a quiet run had 8.45 steps/s and 5.1 idle cores, where a quiet run with 11 had 7.75.

Equal niceness was the exception, and a second set of runs confirmed it. With agents at niceness 0, they delay the API servers, so the workers and scorers moved to the agents' niceness instead.

| Steps/s, and read p99 in ms | Agents at 10 | Agents at 0 | **Agents, workers and scorers at 10** |
| --- | --- | --- | --- |
| `protected-internet.toml` | 2.72, 44 | 3.19, 54 | 3.08, 37 |
| `protected.toml` | 4.36, 44 | 4.30, 75 | 4.42, 38 |
| `internet.toml` | 4.62, 39 | 4.86, 45 | 5.08, 34 |
| Reference, with 16 workers | 8.42, 50 | 9.11, 63 | 8.92, 43 |

The last column differs from its row in one more setting on links: one job per probe in the first row, and the pacing below in the third.
Our explanation is untested: a task of low weight that shares a core with a busy scorer or worker waits about 30 ms for each time slice, and one such visit ends the step.
Only 2,000 agents with the small model were measured this way, and [400 with MiniLM](encoder-products.md#at-full-size) gained nothing. So the launcher applies it only on a host with at least 1,000 agents.
A local cluster gets a worker per 24 members, up to one per two cores. **Neither helps a deployment whose nodes have their own machines.**

## The order of requests

All rows ran with 11 workers and agents at niceness 10.

| Variant | `protected-internet.toml` | `protected.toml` | `internet.toml` | Reference | Kept |
| --- | --- | --- | --- | --- | --- |
| Each member as soon as it has its probes, and otherwise its model | 2.69 | 4.17 | 4.88 | 7.03 | |
| Members with rules first | | | 4.62 | 7.13 | No |
| **A member yields to a slower one that lacks a probe,** for a third of the difference of their round trips | 2.79 | | | | Yes |
| That, and pings to the members that yield | 2.71 | | | | No |
| That, rules first, the next step's models after half of the replies, and **16 jobs for the probes** instead of 32 | 2.72 | 4.36 | | | The jobs |
| The same with 8 jobs | | 4.08 | | | No |
| 16 jobs, and time slices of 40 ms for the agents | 2.92 | 4.36 | | | No: it needs a raw system call |
| Pacing: every member waits for a third of its slack, with or without probes | 2.84, with those slices | | 4.84 | | No |

An earlier run tried to start no request before the slowest member's, but still sent all models meanwhile. It had 2.56 steps/s against 2.65.
We expected a tenth from yielding, and **its 4% are at the level of the noise.** It stayed, because it also keeps a step's 160 MB out of the workers' uplinks until the slowest requests have left, which these runs do not simulate.
With 16 jobs, the scorers use 400 instead of 470 CPU ms per step, and wait half as long for a core.

## Changes of node

A member used to change its node every 16 visits. The new node needs the whole model of 1,127 KB, and checks each probe in float64 before its first update, which takes 26 ms or more.
With 400 members, 25 did that in every step. The interval now grows with the cooperative, so that four to eight do, from 16 visits below 128 members up to 256.
A member's nodes are still chosen in proportion to their sizes, and a small cooperative, in which one node is a large part of the batch, is unchanged.

| Separate runs, 16 and 64 visits | `protected-internet.toml` | `protected.toml` |
| --- | --- | --- |
| KB downloaded per visit | 467, 423 | 407, 367 |
| Agents' CPU seconds per step | 3.45, 3.18 | 3.72, 3.33 |
| Workers' | 1.21, 1.12 | 1.31, 1.16 |
| Steps per second | 2.65, 2.69 | 3.85, 4.17 |

The second run of each also skips the members that need no model ahead of their next visit, which took 3% of a worker. The first run of `protected.toml` was shorter and profiled, which overstates the gain.

## Estimated, and not built

| Idea | Estimate |
| --- | --- |
| Uploading an encrypted share before the verdict, and its key afterward | It would hide the probes' 60 ms on a cable link, but a vetoed update would leave its node. |
| Encrypting the model once per step, and sending it outside TLS | 5 to 7% of the CPU time, against the rule that every link has TLS |
| Not compressing a probe's lowest byte plane | 125 of 430 microseconds per probe, measured, for 5 KB more. That is under 1% of a step. |
| Reading the noise table ahead of its lookups | Measured: 318 instead of 245 microseconds with cold caches |
| Omitting empty sums, and adding the custodian's totals as they finish | 5 ms per step |
| Longer periods on `internet.toml` | Twice the rate of 0.4.0 needs periods of 4, 8 and 16 for round trips of 120, 200 and 300 ms. Their fullest step would have twice the samples that the batch has room for. |

# Where a step's time goes

## Method

`python -m experiments.step_timeline --workload workloads/protected-internet.toml --duration-seconds 45`: 400 protected members with 2,000 agents, on simulated fiber and cable links, with the reference
workload's rules, traffic and stragglers. One machine with 32 AMD EPYC cores ran release 0.4.0 and commit 60d6d35 alternately, three times each. That commit has the noise floor, the label test, member keys and signed
checkpoints, and no work on speed. All six runs were valid, and their virtual CPUs waited 1.9 to 5.9 s for the host in 121 to 140 s.

The tables give the median of the three runs, and their range in parentheses. Within a run, each time is the median over its 45 to 50 steps.

## Time against the limit

| | Release 0.4.0 | 60d6d35 |
| --- | --- | --- |
| Steps per second | 1.04 (1.00 to 1.11) | 1.00 (1.00 to 1.02) |
| Time per step, ms | 960 | 1,000 |
| Limit with today's bytes, ms | 435 | 435 |
| CPU seconds per step, all processes | 10.8 (10.1 to 11.0) | 11.8 (11.3 to 12.0) |

The limit is set by the links, because a step waits for every member. A median cable member with one skill receives 1.70 MB at 100 Mbit/s (136 ms), computes for 14 ms, sends 0.56 MB at 20 Mbit/s (225 ms), and has a round trip of 60 ms.
The slowest of 100 such members has about 150 ms more latency. With 16-bit weights, probes and shares, the same sum is 220 ms. The cores would allow 370 ms with today's CPU time, so both must shrink to reach 2.5 steps per second.

## Phases of 60d6d35

Milliseconds from the moment that the first worker has the parent model. The first three rows count members, and the next two count the 11 workers.

| Phase has ended | For 50% | For 90% | For the last | Long tail |
| --- | --- | --- | --- | --- |
| Request sent | 143 | 250 | 321 (319 to 334) | 71 |
| Reply received | 345 | 463 (456 to 463) | 772 (765 to 807) | 309 |
| Verdict, with the custodian's check | 438 | 888 (854 to 914) | 936 (921 to 962) | 48 |
| Worker has all its verdicts | 871 | 925 | 937 | 12 |
| Worker has the next model, and starts the next step | 960 | 961 | 962 (942 to 984) | 1 |
| Scored; stored; committed, beside the next step | | | 978; 1,010; 1,016 | |

| Request | Typical, ms | Slowest 1%, ms |
| --- | --- | --- |
| Read | 19 | 38 (37 to 38) |
| Profile edit | 17 | 42 (39 to 47) |

## Up to the 90%

| The first 90% of the members were | Mean, ms | Share |
| --- | --- | --- |
| Waiting for their request: the probes, then their worker encodes and encrypts 36 requests in turn | 155 | 30% |
| Sending or receiving | 140 | 27% |
| Computing | 14 | 3% |
| Waiting for a core, or for their worker to read the reply | 37 | 7% |
| Waiting for their verdict, which for a passed update needs the custodian | 168 | 33% |

| Role | Busy cores | CPU seconds per step |
| --- | --- | --- |
| 2,000 agents | 6.0 | 6.0 (5.8 to 6.2); 0.4.0 had 5.0 (4.9 to 5.5) |
| 11 workers | 2.6 | 2.6 |
| The custodian, one active process | **1.1** | 1.1 |
| 66 scorers | 0.6 | 0.6 |
| Replicas with etcd, API servers, orchestrators, clients | 1.6 | 1.6 |
| Idle | **20** | |

The three replicas together spend 18 ms per step in `fsync`, beside the next step.

## Why the last were last

| Largest part of the time of a step's last visit | Steps |
| --- | --- |
| Its link | 76% (64 to 82) |
| A straggler, after which a second node was asked | 20% (13 to 27) |
| The wait for its verdict | 4% (4 to 9) |

## What follows

The machines mostly wait, so coordination comes before kernels.

1. **The custodian is saturated.** It uses a whole core for the whole step. 90% of the replies are in at 463 ms, but 90% of the verdicts only at 888 ms.
2. **The slowest link ends at 772 ms,** so a faster custodian alone gains at most a fifth. The visit needs fewer bytes too, and the deadline must not wait for the last link.
3. **Requests leave late.** Half are sent after 143 ms, and the last after 321 ms, which a distant member adds to its own time.

The 14 ms of a visit on its node include TLS, the heartbeats since its last visit, and the benchmark's own encoding of each message to count its bytes.
The agents' growth of a fifth since 0.4.0 is not yet divided among the probe checks, the profile guard and the visit log.

## After the work on speed

One run of the same command at commit 1db9df72, on 32 Zen 3 threads whose virtual CPUs waited 19 s for the host. It committed 2.0 steps per second, and precedes the last changes to periods and to the order of requests.
A later run waited 519 s for the host, so **there is no clean timeline of the final commit**.

| Phase has ended, ms | For 50% | For 90% | For the last | The last in 60d6d35 |
| --- | --- | --- | --- | --- |
| Request sent | 89 | 119 | 151 | 321 |
| Reply received | 216 | 280 | 450 | 772 |
| Verdict | 217 | 281 | 453 | 936 |
| Worker has all its verdicts | 347 | 419 | 453 | 937 |
| The protected sum is released | | | 455 to 464 | |
| Worker has the next model | | | 472 | 962 |
| Scored; stored; committed, beside the next step | | | 528; 639; 650 | 978; 1,010; 1,016 |

| The first 90% of the members were | Mean, ms | In 60d6d35 |
| --- | --- | --- |
| Waiting for their request | 93 | 155 |
| Sending or receiving | 61 | 140 |
| Computing | 13 | 14 |
| Waiting for a core, or for their worker | 42 | 37 |
| Waiting for their verdict | 3 | 168 |

A step's last visit spent most of its time on its link in 62% of the steps, on a second node after a straggler in 30%, and on computing in 8%.
By tenth of the step, the machine had 128, 106, 246, 176, 62, 14, 7, 6, 5 and 5 runnable threads. Reads took 20 ms and edits 19 at the median, and 45 and 62 ms at the 99th percentile.

**The step is now bound by latency.** The custodian no longer delays a verdict. Most cores are idle for the second half of the step, while the last tenth of the replies takes 170 ms. Before that, a request still waits 93 ms to be sent.

| Commit, one run each unless noted | Adds, among other changes | `protected-internet.toml`, steps/s | `protected.toml` |
| --- | --- | --- | --- |
| 528a91b4 | [16-bit shares](16-bit-shares.md), checked on threads | 1.2 | 1.85 |
| 75b2e8bf | [Model deltas](model-deltas.md), and checks in child processes | 1.4, in 30 s on a busy host | 2.55 |
| 01ba44d2 | | 2.05, in 60 s; invalid through an outdated check of the draw's size | |
| 1db9df72 | The warm-up of protected nodes | 2.00, 2.26 | 3.77 |
| 01eba2b8 | The last changes to periods and requests | 2.17, 2.37, 2.48 | |

Release 0.4.0 alternated with the last row, at 0.77, 0.95 and 0.95. The runs differ in length and in the host's load, so the rows do not give each change's own gain.

## Four workloads at commit 35d6a593

One run each of `experiments.step_timeline` together with `experiments.cpu_profile`, for 20 to 30 s on 32 Zen 3 threads that waited at most 5 s for the host. The recomputation was skipped, and all other checks passed.
Release 0.4.0 ran the reference workload at 6.65 steps/s on the same machine.

| | Reference | `internet.toml` | `protected.toml` | `protected-internet.toml` |
| --- | --- | --- | --- | --- |
| Steps per second | 7.75 | 4.44 | 3.85 | 2.60 |
| Mean step, ms | 129 | 225 | 260 | 385 |
| Limit of the cores, ms | 42 | 39 | 54 | 50 |
| Limit of the links, ms | | 115 | | 195 |
| Request sent: 50%, 90%, last | 17, 42, 59 | 19, 46, 62 | 76, 120, 156 | 72, 108, 142 |
| Reply received | 74, 94, 114 | 88, 133, 191 | 156, 209, 238 | 174, 234, 366 |
| Verdict | 95, 113, 125 | 94, 135, 192 | 170, 213, 240 | 177, 234, 367 |
| Worker has all its verdicts | 108, 120, 125 | 152, 172, 192 | 218, 234, 240 | 275, 345, 367 |
| Next model; committed | 128; 339 | 195; 307 | 260; 445 | 389; 541 |
| Read p50, p99 | 22, 54 | 19, 40 | 24, 49 | 20, 50 |
| Edit p50, p99 | 18, 66 | 15, 49 | 31, 58 | 17, 88 |

The limit of the cores counts only multiplications, at the 44 GFLOP/s of a busy thread, and AES at 3 GB/s. For the reference, that is 0.54 s of visits, 0.05 s of trunk passes, [0.68 s of scorer jobs](scorer-jobs.md#problem) and 0.06 s of AES.
Protected members need 0.60 s of visits, 0.33 s of rules, 0.31 s of probes and draws, 0.14 s of dot products and 0.34 s of AES. On links, fewer members are due in a step.
The limit of the links is an estimate: the mean over eight steps of the slowest due member's round trip, transfers and passes, after 10 ms for the probes. It assumes periods of 2 for the cable links and round trips of 70 and 120 ms, and of 4 or 8 for the slowest.

| The first 90% of the visits, mean ms | Reference | `internet.toml` | `protected.toml` | `protected-internet.toml` |
| --- | --- | --- | --- | --- |
| Waiting for their request | 21 | 24 | 71 | 70 |
| On their link | 0 | 41 | 0 | 54 |
| Computing | 5 | 4 | 9 | 11 |
| Waiting for a core or their worker | 47 | 19 | 58 | 39 |
| Waiting for their verdict | 20 | 5 | 11 | 2 |
| All replicas in `fsync`, beside the step | 15 | 10 | 21 | 18 |

| The last visit was last because of, % of steps | Reference | `internet.toml` | `protected.toml` | `protected-internet.toml` |
| --- | --- | --- | --- | --- |
| Its link | | 71 | | 58 |
| The wait for a core, its worker or its request | 67 | 14 | 73 | 19 |
| Its verdict, or its own passes | 20 | 1 | 16 | 4 |
| A straggler, and a second node | 12 | 14 | 12 | 19 |

| Cores | Reference | `internet.toml` | `protected.toml` | `protected-internet.toml` |
| --- | --- | --- | --- | --- |
| Agents, and the share of compiled passes | 9.3, 51% | 6.2, 47% | 13.5, 44% | 9.1, 41% |
| Scorers | 7.0, 76% | 3.6, 78% | 2.0, 68% | 1.6, 65% |
| Workers | 5.6, 16% | 3.6, 14% | 4.7, 5% | 3.0, 3% |
| Custodian | | | 2.1, 26% | 0.9, 24% |
| Replicas, etcd, API servers, orchestrators and the client | 2.3 | 1.8 | 2.2 | 1.8 |
| **Idle** | **7.7** | **16.8** | **7.3** | **15.6** |

**The five cores that [an earlier profile](scorer-jobs.md#the-idle-cores) could not find are idle.** `/proc/stat` and `perf` agree on that. Interrupts take 0.5 cores, which are part of the rows above, and there are 22,000 context switches per second.
That profile trusted the count of runnable threads in `/proc/loadavg`, which exceeds 32 during 70 to 85% of a step. Since Linux 6.12, a task that has exceeded its share stays on its run queue for a while after it sleeps, which probably inflates the count.
No [setting of the kernel's scheduler](dispatch-order.md#the-kernels-scheduler) reduced the idle time by more than one core. It lies at the end of each step, when only the workers have work left.

No function outside the passes takes more than 7% of an agent or a worker. These shares come from a sampling timer in 72 members' processes on four Zen 4 cores:

| Part, % of the role | Consenting node | Protected node | Worker, consenting | Worker, protected |
| --- | --- | --- | --- | --- |
| The visit's passes; the trunk | 53 | 18 | 20 | |
| Rules, with decoding their probes; first and sampled checks of probes | | 20; 7 | 9 | |
| Building the update, with its noise and mask; its dot products | | 18 | 12 | 10 |
| Decoding weights, and rounding the gradient | 7 | 8 | 2 | |
| TLS, sockets and framing | 21 | 17 | 24 | 43 |
| Choosing nodes, and timers | | | 9 | 12 |

### What stands in the way

The [changes that followed](dispatch-order.md) gave about 8.9 steps/s for the reference, 5.1 for `internet.toml`, 4.4 for `protected.toml` and 3.1 for `protected-internet.toml`, in windows of single runs.
No timeline was taken after them, and only the reference ran with 16 workers.

| Workload | Step, and its target, ms | What bounds it |
| --- | --- | --- |
| Reference | 112, 75 | Agents, scorers and workers need 2.8 CPU seconds, of which 1.5 are compiled passes near the multiplication rate. With no idle core, the target leaves 0.7 for the other 1.3, which no function dominates. |
| `internet.toml` | 197, 150 | Half of the cores are idle. The round trips of 120 to 300 ms need longer periods than the batch has room for. |
| MiniLM | 4,500, 2,700 | [The products alone take 2,600.](encoder-products.md#problem) A quarter of the cores are idle, and that has not been traced. |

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

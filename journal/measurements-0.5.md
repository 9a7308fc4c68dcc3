# Measurements for release 0.5

Each figure is from [`guildhall bench --workload FILE`](../docs/development.md#benchmark) with default settings, on one machine with 32 threads of AMD EPYC (Zen 3, AVX2).
The reference workload has 400 members, 2,000 agent processes, stragglers, 200 reads and 2 edits per second, and the small model. Runs were valid unless noted. **Missed targets are bold.**

## Final runs

Each run timed 60 s, except `every-role`. The two runs of a pair had the same seed and machine, and 0.4.0 ran first. All 20 runs were valid, and none was repeated.
The wait is the total time for which the virtual cores waited for the host. Edit effect is the time from an edit's acknowledgement to the last commit under the old profile.
The applied samples of 0.4.0 were counted from its ledger export, and it does not measure bytes.

| Workload | Commit | Seed | Steps/s | Applied samples | Steps and seconds to the loss target | KB per visit, down and up | Read and edit p99, ms | Edit effect p99, s | MiB per agent | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reference | 0.4.0 | 766141 | 5.38 | 2,357 | 71, 13.6 | | 54, 71 | 0.94 | 21.6 | 38 |
| | 69d91146 | | 6.93 | 2,449 | 70, 10.7 | 151, 56 | **52**, 67 | 0.76 | 18.7 | 23 |
| | 0.4.0 | 766142 | 6.13 | 2,325 | 70, 11.6 | | 45, 59 | 0.77 | 21.1 | 3 |
| | 69d91146 | | 7.50 | 2,431 | 66, 8.8 | 151, 56 | 46, 66 | 0.62 | 17.0 | 8 |
| | 0.4.0 | 766143 | 5.72 | 2,332 | 71, 12.1 | | 51, 55 | 0.82 | 21.2 | 17 |
| | 69d91146 | | 7.45 | 2,400 | 70, 9.5 | 151, 56 | 48, 65 | 0.65 | 16.9 | 4 |
| `protected-internet` | 0.4.0 | 335728 | 0.93 | 2,180 | 61, 64.9 | | 43, 41 | 1.14 | 29.1 | 63 |
| | cbd12fd2 | | 2.97 | 2,345 | 63, 21.8 | 400, 166 | 39, 43 | 1.26 | 26.9 | 39 |
| | 0.4.0 | 335729 | 1.08 | 2,182 | Not in 65 timed steps | | 37, 42 | 1.12 | 28.9 | 3 |
| | cbd12fd2 | | 3.05 | 2,335 | 72, 24.3 | 400, 166 | 38, 51 | 1.27 | 24.9 | 1 |
| | 0.4.0 | 335730 | 1.03 | 2,189 | Not in 62 timed steps | | 39, 50 | 1.01 | 29.4 | 4 |
| | cbd12fd2 | | 3.10 | 2,307 | 71, 23.5 | 398, 165 | 37, 40 | 1.31 | 24.7 | 1 |
| `protected` | 0.4.0 | 748802 | 1.15 | 2,218 | Not in 69 timed steps | | 39, 47 | 0.95 | 28.3 | 3 |
| | 185593de | | 4.12 | 2,424 | 76, 17.9 | 357, 168 | 41, 53 | 0.91 | 28.0 | 4 |
| `internet` | 0.4.0 | 748803 | 4.00 | 2,362 | 72, 21.1 | | 39, 48 | 1.12 | 21.8 | 2 |
| | 185593de | | 4.93 | 2,396 | 74, 16.0 | 151, 56 | 39, 56 | 1.04 | 19.3 | 5 |
| `single-node` | 185593de | 748804 | 8.22 | 2,361 | 67, 8.2 | 151, 56 | **57**, 72 | 1.21 | 17.8 | 13 |
| The same without stragglers | 185593de | 748804 | 7.73 | 2,484 | 61, 7.6 | 151, 56 | **62**, 96 | 0.63 | 17.8 | 57 |
| `slow-member` | ec0a1fb5 | 3450771105 | 6.68 | 2,406 | 58, 12.4 | 151, 56 | **54**, 67 | 1.52 | 16.8 | 76 |
| `every-role`, 225 s | ec0a1fb5 | 2686643648 | 3.05 | 2,802 | 58, 17.3 | 352, 126 | **2,068, 3,017** | **2.70** | 32.2 | 341 |

The ratios to 0.4.0 are **1.30** for the reference (target 2), 2.95 for `protected-internet` (2.5), 3.58 for `protected` (3.5) and **1.23** for `internet` (2).
`single-node` has 106% of its rate without stragglers, but the host was busier during that second run. `slow-member` has 90% of the reference's median, which is from another machine of the same type.
`2000-members` and the MiniLM workloads did not run again.

| CPU seconds per step | Agents | Workers | Scorers | Custodian |
| --- | --- | --- | --- | --- |
| Reference | 1.29 to 1.38 | 0.94 to 1.03 | 0.97 to 1.03 | |
| `protected-internet` | 2.91 to 3.08 | 1.06 to 1.16 | 0.43 to 0.45 | 0.35 to 0.41 |
| `protected` | 3.35 | 1.27 | 0.44 | 0.54 |

`every-role` has 200 protected and 200 consenting members, projected rules, a skill with its own labels and a month close. No request failed, and the recomputation confirmed 1,271 protected scores.
The targets are a gap of 2.33 s, which is 2 s plus one step, and 300 ms.

| Role | Gap between complete steps, s: pause; kill | Read p99, ms: pause; kill | Edit p99, ms: pause; kill |
| --- | --- | --- | --- |
| API server | 0.43; 0.37 | 276; 264 | 39; 59 |
| Leader | 1.52; 1.64 | 91; **306** | 62; **397** |
| Worker | 1.64; 0.82 | 52; 128 | 53; 123 |
| Scorer | 0.59; 0.57 | **336**; 67 | 287; 89 |
| The replica that leads etcd | 0.63; 0.56 | **341**; 154 | **527**; **331** |
| Custodian | 0.46; 0.44 | 42; 45 | 32; 37 |
| 100 agents | 0.53; 2.16 | 52; **3,661** | 55; **4,083** |

The killed agents restart on the cores that the service uses. That may explain the last row's latency, but it was not traced.

## One machine

These runs are of earlier commits. Three runs of each workload alternated with release 0.4.0.

| Workload | 0.4.0, steps/s | 0.5.0, steps/s | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| `workloads/protected-internet.toml`: all members protected, on fiber and cable links | 0.82, 0.80, 0.42 (invalid) | 2.23, 1.65, 2.62 | 2.8 | 2.5 |
| Reference: all members consent, and are nearby | 6.27, 6.67, 6.63 | 7.83, 7.80, 8.10 | **1.18** | 2 |

The protected runs lasted 60 s, at commit de48b075, on a busy host: the cores waited 135 to 1,174 s in all per run, and the second pair's ratio was only **2.1**. The reference runs lasted 30 s, at the earlier commit c71554ec, and waited at most 20 s.
The protected step is [bound by the slowest links](step-timeline.md#four-workloads-at-commit-35d6a593), and the reference step by CPU time.

| Measure | Protected, on links | Reference | Target |
| --- | --- | --- | --- |
| Applied samples per step | 2,245 to 2,373 | 2,348 to 2,409 | |
| Steps and seconds to the [loss target](../workloads/README.md#method) | 65 to 75 steps, 24 to 46 s | 66 to 72 steps, 8.5 to 9.5 s | |
| Mean KB per visit, down and up | 417, and 158 to 163 | 151, and 56 | |
| GB per member and month at this rate, down and up | 1,580 to 2,360, and 600 to 920 | 3,060 to 3,170, and 1,130 to 1,180 | |
| CPU seconds per step: agents, workers, custodian, scorers | 3.4 to 5.1, 1.3 to 2.1, 0.45 to 0.84, 0.50 to 0.81 | 1.16 to 1.20, 0.71 to 0.74, none, 0.90 to 0.94 | |
| Longest commit gap, s | 0.89 to 1.38 | 0.34 to 0.39 | |
| Read p99, ms | 47, **77** and **1,043** | 48 to 50 | 50 |
| Edit p99, ms | 62, 97 and **547** | 52 to 73 | 100 |
| Memory per agent, MiB | 25 to 29 | 17 to 19 | 40 if protected, else 30 |

A member of these runs has 0.9 skills in its rules on average. A protected visit uploads 282 KB if it passes, and almost nothing if it is vetoed.

These workloads ran once each, on commits shortly before the release, and did not alternate with 0.4.0:

| Workload | Commit | Steps/s | Target |
| --- | --- | --- | --- |
| `workloads/protected.toml`: all members protected, and nearby | 35d6a593 | 3.85, while profiled and without the recomputation | 3.6 |
| `workloads/internet.toml`: all members consent, with round trips of 15 to 300 ms | 35d6a593 | **4.44**, likewise | 6.6 |
| `workloads/single-node.toml`: one node per member | fe90264f | 9.07 | 85% of the rate without stragglers, which was 8.75 |
| `workloads/slow-member.toml`: one round trip of 0.9 s, in the first 30 s | 01ba44d2 | **5.3** | 85% of the reference rate |
| `workloads/2000-members.toml` | fe90264f | **2.07** | 2.4, six times the 0.40 of release 0.4.0 |

With 400 members, MiniLM is **no faster than in 0.4.0**, against a target of 1.5 times its rate. A step needs about 105 CPU seconds. In [one pair of short runs](encoder-products.md#at-full-size), `workloads/minilm.toml` had 0.18 steps/s
on a busy host against 0.24, and `workloads/protected-minilm.toml` 0.22 against 0.24. **All four runs were invalid,** because a healthy member missed a step.
[Models](../docs/models.md) compares nine members that train MiniLM with centralized training.

## Faults

`guildhall bench --workload workloads/peak-failures.toml` stops whole machines at 400 reads/s, with 320 of 400 members protected and all on internet links. These are two runs on 32 threads of an AMD EPYC, with steps of 0.42 s and two more pauses of the leader's host in each.

| Machine | Gap between complete steps, s: pause; kill | Read p99, ms: pause; kill |
| --- | --- | --- |
| The leader, with etcd's leader and an API server | 1.4 to 2.1; 0.9 to 1.0 | 270 to **523**; 176 to 189 |
| One of three hosts of workers | 1.4 to 1.8; 0.9 to 1.0 | At most 40 |
| The custodian | 1.5; 0.8 to 0.9 | At most 42 |

A failure loses the step in progress, so steps above about 0.7 s give a gap of more than 2 s plus one step.

In single runs of the reference workload, one process at a time ran at a tenth of its speed, as in `workloads/slow-processes.toml`.

| Slow process | Longest commit gap, s | Read p99, ms | Later step rate |
| --- | --- | --- | --- |
| The leader | 0.62 | 48 | Not measured |
| A worker | 1.52 | 61 | 98% |
| An API server | 0.26 | 283 | Not measured |
| A replica, while another one is killed | **10.5** | **464** | **19%** |
| The same in two later runs, [with forwarded records](slow-processes.md#skipped-writes-bring-their-records) | 1.4 and 1.6 | 252 and **1,056** | **45%** |
| The same with 8 members on four cores | 1.2 and 1.7 | 257 and 266 | About **65%** |

The targets are 2 s plus one step, 300 ms and 70%. After all processes of the reference workload restart, the first commit comes 12 to 14 s after their start, and 3 to 4 s after the last of them has started (`python -m experiments.restart_time`).

## Many machines

These runs had virtual machines with 8 cores, several of which lost up to half of their time to other tenants. The [journal](many-machines.md) has the method and a trace.

| Workload | Cores | Result | Target |
| --- | --- | --- | --- |
| `workloads/500-members.toml` | 32 | 2.4 steps/s | |
| `workloads/4000-members.toml`, in one run with six faults | 256 | **1.1** steps/s, and 1.6 in 20 s before the faults; **46%** of the samples per second and core of 500 members | 3 steps/s; 70% |
| Its gaps when a machine is cut off or loses power | 256 | 1.3 to **5.5** s | 3 s |
| Reference, alternating with 0.4.0 | 256 | **5.0, 7.9 and 4.9** steps/s, against 5.1, 5.5 and 5.9 | 18 |

The run with 4,000 members was **invalid**, because five healthy, nearby members had a [period](../docs/pay.md#distant-and-slow-members).

## The ledger at scale

These are single runs with synthetic steps (`python -m tests.ledger.load` and `python -m tests.ledger.load.operations`). Those marked \* ran on four overloaded cores, and the others on eight idle ones. The [journal](large-cooperative.md) has the method.

| Measure | 4,000 members | 400 members and 1,000,000 steps | Target |
| --- | --- | --- | --- |
| Status or all balances; an old balance, s | 0.01; 0.2 to 0.7 | Old balance 0.2 to 0.3\* | |
| Settlement, s | 0.45, or **3.5**\* directly after a restart | 0.12 to 0.26\* | 1 |
| Replica restart, s | 1.8 to 2.1 | 2.1 to 2.3\* | 5 |
| Read and edit p99 at 8 steps and 400 reads per second, ms | **56** and 55 | | 50 and 100 |
| Dashboard; export and audit of 1,000 to 1,500 steps; all statements, s | 2.6\*; 4\* and 12\*; 482\* | | |

## Not measured for this release

These figures are from [earlier releases](measurements-0.3.md#summary-of-the-release), mostly 0.3.0, and may no longer hold.

| Subject | Last measured |
| --- | --- |
| Three regions with round trips of 80 ms | 4.0 to 4.3 steps/s, and a commit gap of 3.7 to 4.8 s when the leader's region is lost |
| Five times the sustainable reads | The step rate did not fall |

Add compute hosts while `scoring_wait` in `guildhall_step_stage_seconds` is longer than `traversal`. Once it is shorter, more hosts gain little.

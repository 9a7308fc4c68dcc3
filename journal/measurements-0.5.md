# Measurements for release 0.5

Each figure is from [`guildhall bench --workload FILE`](../docs/development.md#benchmark) with default settings, on one machine with 32 threads of AMD EPYC (Zen 3, AVX2).
The reference workload has 400 members, 2,000 agent processes, stragglers, 200 reads and 2 edits per second, and the small model. Runs were valid unless noted. **Missed targets are bold.**

## One machine

Three runs of each workload alternated with release 0.4.0.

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

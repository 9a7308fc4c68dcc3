# Static or load-aware assignment

## Problem

Shards had equal member counts. But machines differ by 2x in speed, and a member without rules is scored in every
step while most others are usually vetoed. On 8 hosts, scores arrived 500 to 860 ms after the traversal, because the
slowest host had a backlog.

## Options

A member can be served by either worker of its route. Its cost is `1 + 0.3 * rules + s * pass rate` visits, with `s` = 3
for direct and 0.5 for sampled scoring. These constants are estimates for the stand-in and were not tuned; measured
speeds absorb part of their error.

Steps/s on virtual machines with 8 cores, without client traffic. The variants alternated in one running cluster, in
samples of 5 s, so the resolution is 0.2.

| Cores, scoring | Equal counts | Equal costs | Costs and speeds, first version |
| --- | --- | --- | --- |
| 32, direct | 2.2, 2.2, 2.2 | 2.2, 2.4, 2.2 | 2.2, 2.4, 2.4 |
| 64, direct | 3.4, 3.2, 3.4 | 3.2, 3.6, 3.6 | 4.0, 4.4, 4.0 |
| 64, sampled | 3.8, 4.6, 5.4 | 4.2, 5.0, 4.8 | 4.0, 5.4, 4.6 |
| 256, direct | 5.0, 4.4 | 4.0, 4.8 | 4.6, 5.0 |

The first version measured a worker by the time between two scored shards. That was a mistake: once scores arrive
after the next step has started, this time equals the step time on every worker. The slowest of 8 hosts still had
0.45 idle cores and the others 2.0 to 4.2. The second version takes the longer of the worker's traversal time and its
scoring time, and starts each adjustment from the previous assignment. On other machines, with faster workers:

| Cores, direct | Equal counts | Costs and speeds, second version | Gain |
| --- | --- | --- | --- |
| 32 | 2.2, 2.2, 2.4 | 2.4, 2.0, 2.6 | 3% |
| 64 | 4.4, 5.2, 4.8 | 5.4, 5.4, 5.8 | 15% |
| 128 | 6.4, 7.0, 6.8 | 6.6, 7.4, 6.4 | 1% |
| 256 | 7.0, 7.0, 6.4 | 7.2, 7.4, 6.2 | 2% |

Only the gain at 64 cores exceeds the noise. The 8 hosts were then 82 to 88% busy. The two versions were never compared
on the same machines.

## Choice

The second version. Speeds matter and member costs hardly do. It helps where CPU time limits the rate and machines
differ, and costs nothing measurable where latency does. It now [runs on arrays](leader-cost.md), and also keeps its assignment across epochs.

# The order of a step's requests, and the idle cores

## Problem

[The timeline](step-timeline.md#four-workloads-at-commit-35d6a593) shows a quarter of the cores idle without links, and half of them with links.
On links, steps alternate. An odd step visits the fiber links and is bound by the cores. An even step also visits the cable links, and ends with one of them. In a trace of 56 members on four cores,
that visit waited 80 ms for its request and 110 ms for a core, and spent 195 ms on its link. It needs its probes first, and meanwhile the workers had filled the cores with faster members' models and visits.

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

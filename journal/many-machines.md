# 4,000 members on many machines

## Questions

One machine with 32 cores holds about 2,000 agents, and its workers share memory. So it cannot answer these:

1. Do the samples per second and core hold from `workloads/500-members.toml` on 32 cores to `workloads/4000-members.toml` on 256? The targets are 3 steps/s and 70%.
2. What does the 8-bit visit give the reference workload on 256 cores? Release 0.3.0 reached 10 to 12 steps/s, and the target is 18.
3. Does the gap between complete steps stay within 3 s when a machine loses power or is cut off?
4. Is the reference workload slower there than in release 0.4.0? The first runs gave half of 0.3.0's rate, on other machines.
5. Is the run with faults valid now that a nearby member gets a period only after long waits? The simulator reproduced one cause, but it has no stolen processor time and no 8,000 agents.

## Method

There were 32 compute hosts, or 4 for 500 members, each a virtual machine with 8 cores, three workers and its share of the agents. Three hosts for the replicas, orchestrators and API servers, two for the custodian and one for the client are not counted as cores.
The network was a user-space tunnel. At any time, four to eight hosts lost 20 to 50% of their time to the hypervisor, and they changed within minutes. Each row below had other machines, so differences of a fifth mean little.
Phases are from `experiments/traced_processes.py`, with clocks aligned to the client's.

## 4,000 members

| Commit | What had changed | Steps/s in a trace of 20 to 40 s | Last verdict, ms | Wait for the custodian's sum, ms | 500 members on 32 cores, steps/s |
| --- | --- | --- | --- | --- | --- |
| 2bff970a | The member limit was raised | 0.61 | 760 | 268 | Not run |
| e771428c | Plans per worker; equal directions are sent once; cheap probes are evaluated on each host | 0.73; 0.78 in a valid run of 50 s | 721 | 222 | 2.09 |
| d4802f72 | Each host computes its directions itself | 0.91; 1.02 in 400 s with six faults | 774 | 28 | 1.90 |
| 8b051e9e | Smaller messages at an epoch's start; slow members' requests first; fewer changes of node | 1.62; 1.07 in 290 s with six faults | 498 | 26 | 2.40 |

**The targets of 3 steps/s and 70% are missed.** The last run applied 23,404 samples per step, and that of 500 members 2,830. The efficiency is 46% over the whole run with its faults, and 70% only in its best 20 s.

### Where the time goes

These are medians over 33 steps of the last run, in ms from the parent model. A step took 597 ms.

| Phase | 50% | 90% | Last |
| --- | --- | --- | --- |
| Request sent | 130 | 236 | 430 |
| Reply | 194 | 295 | 477 |
| Verdict | 211 | 312 | 498 |
| A worker has all its verdicts | 305 | 414 | 517 |
| The custodian's sum has arrived | | | 546 |
| A worker has the next model | 607 | 609 | 620 |
| Commit, during the next step | | | 887 |

The first 90% of the visits waited 120 ms for their request, computed 6 ms, waited 54 ms for a core or their worker, and 15 ms for their verdict. The hosts were 53% idle, and no compute host waits for a disk.
In 82% of the steps, the last visit had waited for its request, and in 12% it was a second attempt after a straggler. In the earlier traces, such hosts were those that the hypervisor slowed: their probes took 270 to 360 ms instead of 100.

The agents used 36 cores, the workers 22, the scorers 22 and the tunnel 7. That is 54 CPU seconds per step, so the limit on 256 equal cores is 210 ms, or 4.8 steps/s. The custodian's 1.4 CPU seconds on 8 cores allow 5.6.
The distance from that limit is the chain of probes, visits, sum and collective on the slowest of 32 hosts. Moving a slow host's members does not shorten its probes.

### Changes to the protected step

| Change | Result |
| --- | --- |
| Coordinators offer the custodian a digest of their directions, and only the first sends equal ones | The custodian's inbound traffic fell from 79 to 3 MB/s. Its wait barely changed, so blaming that traffic was a wrong guess: the directions themselves came late. |
| A probe with fewer samples than its holders on a host is evaluated there, instead of [exchanged](probe-exchange.md) | Probes were ready after about 100 to 160 ms instead of 220 to 300, for 5 more CPU seconds per step. An exchanged result had waited in the network behind the visits' models. |
| The draw at urgent priority | No gain: the directions came at 450 ms either way. Removed. |
| A host with more samples than the draw evaluates all of it for its directions | They came at 150 to 180 ms instead of 450, so the custodian works during the visits. The wait for its sum fell from 222 to 28 ms, and from 102 to 30 ms on four hosts, for 3 to 4 more CPU seconds per step. |

Not tried: a coordinator without members, a second worker for the visits of a slow host, and probes of the next step that start before the collective has ended.

## Faults

Each fault lasted 8 s, and there was one run per commit. The figures are the gaps between complete steps in seconds, against a target of 3.

| Machine | d4802f72: cut off | Power loss | 8b051e9e: cut off | Power loss |
| --- | --- | --- | --- | --- |
| The leader, with a replica | 7.0 | 4.1 | 5.5 | 3.1 |
| The custodian | 4.6 | 16.1 | 3.2 | 1.3 |
| A compute host | 3.2 | 24.9 | 4.0 | 3.6 |

In the first run, a false failure caused the next: a new epoch's messages stalled the leader and the coordinators for over a second. The second run had no such cascade. Its 5.5 s began in an epoch's first step, which has four times the timeout.
No request of 139,185 failed, and the checks found no lost step, missed veto or wrong score. **Both runs were invalid,** because healthy, nearby members had a period: up to 44 in the first, and 5 in the second. That cause was not traced; a [later rule](periods.md#wrong-guesses) addresses the likely one.

### The run after the fix of periods

Commit 20ab42a2 had the same six faults in 270 s, on other machines. **The run was valid:** no nearby member had a period, none of 54,318 requests failed, and nine recomputed steps agreed.

| Machine | Cut off: gap in s, read p99 in ms | Power loss |
| --- | --- | --- |
| The leader, with a replica | **4.5**, **735** | **3.5**, **492** |
| The custodian | **3.5**, 249 | 1.6, 134 |
| A compute host | 3.0, 163 | 2.4, 108 |

It committed only 0.80 steps/s, with 23,747 samples each, and its five steps of warm-up took 76 s. In a sample of 10 s, the compute hosts were about two thirds idle.
Four of them lost 32 to 42% of their time to the hypervisor, and the leader's and the custodian's machines about a third. This run has no trace, so it does not show whether that explains the drop from 1.07.

## The reference workload

Three runs of 30 s alternated on one set of machines, and all were valid. Release 0.4.0 committed 5.1, 5.5 and 5.9 steps/s, and commit 3257e5fe 5.0, 7.9 and 4.9. **So the new visit gains nothing there, and the target of 18 is missed.**
Both are slower than on one machine with 32 cores. Single runs of three earlier commits gave 5.3, 6.3 and 4.4. In a trace, the median worker had its verdicts after 54 ms and the last after 114, and the collective took 27 ms more.

The first run gave 3.0 steps/s, because the [detector of slow processes](slow-processes.md) took the hypervisor's delays for faults, and started 26 epochs in two minutes. It now acts only if that pays.

# The custodian

## Problem

One custodian core was busy for the [whole step](step-timeline.md): 90% of the replies were in at 463 ms, and 90% of the verdicts at 888 ms. Each of 11 workers also sent it the same 3.9 MB of directions in every step.
After the last reply, a step waited for two round trips to it: the check, and then the release.

## Roofline

For the stand-in with warm caches, a share needs 0.12 ms for the mask's key stream, 0.25 ms for the noise, 0.12 ms to form the share, 0.15 ms for the random rows and 0.20 ms for the directions: 0.85 ms.
With cold caches it takes twice that. So 230 shares need 0.2 to 0.4 CPU seconds, and 2,000 need 2 to 4. Neither fits one core.

## Protocol

Workers send sealed seeds without waiting, and a verdict no longer depends on the custodian. The first worker's one request names all submitted members. The custodian waits for those whose messages that request has overtaken,
and answers with the sum, all products and the members that it omits. That replaced a timeout, a lock and a validation per request. The operator also no longer learns the products of an update that the sum omits.
The salt now covers all updates from `operator` that passed their rules, because it is chosen before anyone knows whose `min_member_count` is met.

Directions are sent once per host. Different processors can give them different bits, and a mask magnifies such a difference a thousandfold, so one copy cannot serve all hosts.
Each host also adds its workers' sums in shared memory. With 88 workers, the first would otherwise receive 49 MB after the last reply. That was not measured across machines, and made no measurable difference with four workers.

## Threads or processes

The first version used threads, because every large operation releases the GIL. That was wrong: a share releases and takes it about a dozen times, and each contended handover costs a wake-up.
`experiments/custodian_throughput.py`, in milliseconds for 2,000 shares on a quiet machine with 32 Zen 3 threads:

| Threads or processes | 1 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| Threads | 1,940 | 1,340 | 1,640 | 1,650 |
| Processes | 2,340 | | 400 | 304 |

The parent needs 0.09 ms per share, which allows about 11,000 per second. A child keeps its own total in shared memory. If it dies or stops, that total is dropped, and all its shares of the step are checked again.
A child starts with its first job, so a standby has none.

HPKE took 0.10 ms to open and 0.17 ms to seal each share. A node now seals one symmetric key per session key.

## Seeds sent ahead

Not built. Expanding masks before the replies arrive moves work, and adds the 43% that vetoed updates would waste. It would save the last share's 1 to 2 ms, because the others are checked while the step waits for its slowest link.
It also needs seeds that belong to no step yet, and a node that never uses one twice. The time from the last verdict to the next model is 17 ms with four workers: 7 ms for the custodian's answer, and 10 ms for the sums and the model.
With 400 members it was 63 ms with threads, and 32 ms with processes.

## Measurements

The 16-bit shares, their kernels and the new protocol landed together, still with threads, so their gains were not measured apart. Three alternating pairs of 10 s, with 72 protected members on fiber links and two workers,
on 4 cores of a loaded machine. All were valid, with 34 to 36 applied updates per step.

| | Steps per second | CPU seconds per step: agents | Workers | Custodians |
| --- | --- | --- | --- | --- |
| Before | 1.4, 1.6, 1.8 | 0.83, 0.77, 0.64 | 0.54, 0.51, 0.43 | 0.22, 0.20, 0.17 |
| After | 1.9, 2.2, 1.5 | 0.66, 0.52, 0.75 | 0.41, 0.34, 0.47 | 0.12, 0.10, 0.14 |

The last pair is the wrong way round in its rate, and the machine's load varied by as much, so only the custodian's gain is certain.

A share that arrives alone reads all directions from memory and wakes a process. Workers now keep shares until they have about a million elements. With 72 members on 4 loaded cores, relative to the agents' CPU time in the same run,
the custodian's fell from 0.225, 0.231 and 0.248 to 0.204, 0.197 and 0.199, and the workers' from 0.529, 0.500 and 0.523 to 0.492, 0.494 and 0.505.

## Failover

The leader now [repeats the affected steps](machine-failures.md), which replaced the following.

The step after a failure had already been planned with the failed process, and its visits were useless. A worker that knows of the failure now skips them. In the simulator, with steps of 0.68 s, that shortened the longest gap between complete steps
from 2.13 to 1.51 s after a crash, and from 3.29 to 2.67 s after a pause or a partition. On a cluster of 24 members with steps of 0.39 s, two faults of each kind gave at most 0.99 s for a crash, 1.78 s for a pause and 2.05 s for a partition.
Those runs were invalid. A repetition of one failed only the check of the validation draw's size, which then had a bug.

The worst case is two steps and about 1.3 s: the step in progress is lost, because a share that a standby could open too might enter two sums. So the target of 2 s plus one step holds only for steps of up to 0.7 s.

## The design in release 0.5.0

### When a protected member trains

A protected member trains in a cooperative of any size, whatever the others veto. Its node needs as many rows as the [lowest floor](noise-floor.md#the-noise-floor) has samples, and twice as many as a visit uses. With fewer, it logs that and does not train.

Protected members are skipped as `no_custodian` while no custodian process answers. A bad share, a wrong `custodian_key` or an unmet [`min_member_count`](noise-floor.md#demand-a-number-of-members) skips only that member.
The other members keep training, although one step waits for a failed process.
A worker that reaches no custodian process for 8 s while others do is left out until it reconnects, which aborts the steps in flight once.

When the active process dies, pauses or is cut off, the workers notice within about a second, and the unfinished steps are repeated with a standby. Without a standby, or before an epoch has committed a step, those steps skip the protected members instead.
A process checks shares in up to one child process per core. If a child dies or stops, its shares are checked again within the step.
A process that is alive must release a step's sum within about 2 s plus a typical visit and 3 ms per share of the stand-in.

A bad share never aborts a step, and a sum that is released for a step which is then aborted credits nobody. A sum that differs from its members' fingerprints is not applied:
the protected members are skipped as `no_custodian`, and the others keep training.

### Traffic and CPU time

Protected members train [several times slower](../docs/performance.md) than consenting ones.
With the small model, a visit downloads about 280 KB plus 147 KB for each skill in the member's rules, and uploads 282 KB unless it is vetoed.
The custodian receives 28 bytes per parameter from each host of workers in every step, which is 3.9 MB for the small model. On an AMD Zen 3 machine, [2,000 shares](../experiments/custodian_throughput.py) took it 2.3 s with one thread of the processor, 0.4 s with 8 and 0.3 s with 16.

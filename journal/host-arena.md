# Shared memory and one scoring queue per host

## Problem

In 0.1.0, each worker copied every update into its own scorers' memory, received the model over TLS from another
worker on the same machine, and polled files for probe gradients. A third of a 32-core machine was idle, and the goal was
twice the sampled rate. **That goal is missed: a step is bound by CPU time, not by the barrier.**

## Design

| Option | Outcome |
| --- | --- |
| A service process per host that owns the arena and the queue | Rejected: its failure stops the host, and 0.1.0's cluster directories have no such role. |
| One arena that all processes write, with locks | Rejected: a paused writer can overwrite a slot that has since been reassigned. |
| **A segment per process, which only its owner writes; a token per slot** | Built. A reader verifies the token after use, so no process waits for another. |
| **Named pipes as the queue** | Built. The kernel hands each record to one idle scorer, and no process has to survive. |
| Repeating a job after a timeout, as in 0.1.0 | Replaced by reading the scorer's process state. A timeout also repeats a large model's jobs. |

## Each change by itself

One 32-core virtual machine (Zen 4, 1 to 10% steal), the reference workload, one run of 22 to 45 s each, with tracing.
Step times are medians after the first third. Differences below about 10% are within the noise. Rows are cumulative
unless rejected. 0.1.0 gave 5.3 steps/s there, at 3.9 CPU seconds per step.

| Change | Step, ms | Outcome |
| --- | --- | --- |
| First version, scoring subset 64 | 226, p99 1,142 | 3.2 steps/s |
| Compile everything before the scorers fork | 172, p99 232 | Kept. Each of 32 scorers had compiled the encoder at its first job. |
| Subset 32, for comparison with 0.1.0 | 149 | The subset now [shrinks with the learning rate](sampled-scoring.md). |
| Pin each worker to a core | No difference within the run | Rejected |
| No probe pass if a later rule's dot product already vetoes | 104 passes per step instead of 128 | Kept |
| A coordinator without members, and sampled scoring at idle priority | 158; the sum followed the last worker by 2 ms instead of 7 to 20 | The first is kept. The second raised the gap p99 from 0.38 to 0.58 s, and is used only on several hosts. |
| Agents under `SCHED_IDLE` | 165 | Rejected. Probes finished at 51 ms instead of 88, and visits as much later. |
| A receive buffer for a whole tensor, no pacing on loopback, and agents that time computations by CPU time | 142 | Kept; not measured separately. A fifth of the agents' passes had moved to a thread. |
| bfloat16 weights and gradients on the wire | 157; agent and worker CPU time unchanged | Rejected. The conversions cost what the bytes save, and the float64 replay fails. Not tried between hosts. |
| Local visits for all members | 178; 14% more agent and 26% more worker CPU time | Rejected for nearby members |
| Two steps' visits sent to one node together | 158; agent CPU time 3% lower | Rejected. Nothing fills the barrier then. |
| Agents run a synthetic visit before they connect | Steps 2 to 8 took about 420 ms instead of 770 | Kept |
| Filling the heap's free chunks before the fork | 143; 1.5 MiB less per agent | Rejected as not worth its code |

## Wrong guesses

- We expected the idle third to be free capacity. The 32 virtual cores appear to share physical ones: a 64-sample pass takes
  1.9 ms alone and 3.4 ms within a step. Raising utilization from 67 to 82% therefore gains little.
- We expected a lean visit to approach the prototype's 4.6 ms. It takes 6.2 ms (agent 3.5, worker 2.7), against 7.2 for 0.1.0
  on this machine, whose workers also evaluated rules. The profile is flat: compiled code is 44% of an agent's time and 7% of a
  worker's, the interpreter 22 and 38%, and the kernel, TLS and copies 26 and 34%.

## Distance to the CPU roofline

CPU seconds per step at subset 32:

| Work | Seconds | Of which compiled arithmetic |
| --- | --- | --- |
| Agents | 1.39 | 0.62 |
| Workers | 1.11 | 0.07 |
| Scores | 0.45 | about 1.0 for all scorer jobs |
| Measured rules | 0.37 | |
| Probes, in float64 since [vetoes must be exact](veto-precision.md) | 0.21 | |
| The draw and the held-out loss | 0.21 | |

Arithmetic alone would allow 19 steps/s, and all work on fully busy cores 7.8. Twice 0.1.0 needs 2.8 seconds, so the
overhead around the arithmetic would have to halve. Correctness work in this release added about 0.3 seconds, and the larger early
subset as much again.

With AVX2, the [alternating runs](measurements-0.3.md#one-machine) show the same trade. Workers fell from 1.9 to 1.4 seconds, and scorers, which now also
evaluate rules, rose from 0.8 to 2.1 with sampled scoring and from 9.3 to 11.1 with direct scoring. Direct scoring had no idle cores to gain, so it is 10% slower per step.

# The worker's share of a step

## Problem

At the baseline, workers used 6.0 CPU seconds per step, or 15 ms per member. Once scoring was compiled, the worker was
the second largest cost, and the largest part of the critical path that limits sampled scoring.

## Changes

The figures come from a busy machine. Only those marked "measured" were taken with that change alone; the others
are a measured unit cost times the count that the change removes.

| Change | Gain per step on 32 cores | Basis |
| --- | --- | --- |
| `mallopt` thresholds, so that freed tensors are reused | an eager validation pass had 24,000 page faults and 84 ms of system time in 232 ms | profile |
| Probe gradients once per host, through locked and checksummed files | 8 gradients instead of 128 with 16 workers; 1 to 3 CPU seconds | count |
| Baseline validation loss once per host | 15 of about 235 passes | count |
| One weighted backward pass for the sampled correction | the subset's own gradient is never computed | count |
| Update built in place; dot products in blocks, without temporaries | filter job without probe passes 0.82 to 0.60 ms | measured, one run each |
| Float64 margin scaled by probe size | float64 passes fell from about 1.1 to 0.2 per step, at 27 ms each | measured at different steps, so indicative |
| Hedge at 1.25 times the 95th percentile instead of twice the median plus 100 ms | a new straggler costs about 50 ms; 2% of visits are hedged | trace |
| 16 workers instead of 8 | sampled 3.80 against 3.45 steps/s, for 15% more worker CPU | measured, one run each |

With the [compiled gradients](gradient-passes.md), workers use about 2.0 CPU seconds per step.

Sharing gradients through the orchestrator was rejected on paper: 8 gradients to 16 workers is 72 MB per step through
one process. The files need no protocol, because a result is a pure function of its key.

## What did not help

- **Plain BLAS dot products.** They are the fastest, but a float32 sum of squares was off by 2e-5 at 1.4 million
  elements and by 8e-4 at 20 million, which would have moved clipping and verdicts. Blocks of 2,048 are summed in float64.
- **Reading TLS directly from the socket** instead of through uvloop's buffers: 0.58 against 0.60 ms per 200 KB exchange.
- **Transparent huge pages**, on half of the workers of one cluster: 35.5 against 35.9 ms per validation pass, and
  5.8 against 5.4 ms per member.
- **Scheduling.** A 2.5 KB send took 0.8 ms of wall time, because the woken agent takes the worker's core. We expected
  priorities or pinning to shorten the step. They shorten the send and lengthen the wait for agents by as much:

  | Variant (sampled, 6 s each) | Median step, ms |
  | --- | --- |
  | Agents at `SCHED_BATCH`, niceness 10 (kept, so that they yield to the API and etcd) | 234, 245 |
  | Agents at normal priority | 246 |
  | Agents at niceness 19, or `SCHED_IDLE` | 268, 262 |
  | Workers pinned | 224 |
  | Workers and agents pinned to separate cores | 250 |

- **`SCHED_IDLE` against niceness 19 for scorers** gave 576 and 574 passes per second. It is kept for request latency.
  Pinning such scorers is harmful: any other pinned process stops one completely, and training with it.

## What remains

A trace of one worker in a sampled step of 255 ms with 25 members, in wall time:

| Work | ms |
| --- | --- |
| Sending forward and backward requests, preemption included | 40 |
| Trunk passes (0.22 ms each with warm caches) | 29 |
| Building, filtering and fingerprinting updates | 16 |
| Measured gains on probes | 13 |
| Its share of the probe gradients | 13 |
| Waiting for the slowest worker, then reduction and broadcast | 70 |

Agents and workers each need about 2 CPU seconds per step and sampled scorers 0.8, so 32 virtual cores cannot exceed about
6 steps/s, and the barrier at the end of each step idles a quarter of them. Python takes 36% of a worker's time: each
member's 563 KB vectors evict the interpreter from the L2 cache. Reaching 10 steps/s needs less traffic per member, for
example keeping trunk gradients as low-rank factors, which was not tried.

# The scorers' jobs and the idle cores

## Problem

The reference workload is bound by CPU time, and twice its rate needs half of it in every role. On 32 virtual Zen 3 cores, which are SMT threads with AVX2, scorers used 0.98 CPU seconds per step and 7 cores seemed idle.
**The scorers did not lose half.** Scores did, but rules and probes are bound by their multiplications.

| Job, in one traced run after the changes to scores and gradients | CPU ms per step | Multiplications alone, at the 44 GFLOP/s of a busy thread |
| --- | --- | --- |
| 92 measured rules | 356 | 290 |
| 8 probes, in float64 | 211 | 185 |
| About 230 scores, in float64 | 159 | 110 |
| Held-out loss | 58 | 50 |
| Draw, and label controls | 51 | 45 |

That run's scorers used 0.97 s in all. The same runs of 0.4.0 were not traced, so the cluster shows no gain for the scorers, although each pass below became faster by itself.

## Each change by itself

The method is that of [the visit's sums](sums-per-visit.md#each-change-by-itself), which also has the gain of the probes and the draw.

| Change | Time relative to the code before |
| --- | --- |
| A score's trunk runs on its four samples together | 0.90-0.93 with AVX2, 0.88-0.92 with AVX-512 |
| That, and no vector of updated weights | 0.55-0.57 with AVX2, 0.43-0.48 with AVX-512; 0.41-0.43 with ten times the parameters |
| The second moment in one pass instead of nine | 0.28-0.29 of 1.1 ms |
| A worker's scale and label direction in three passes instead of eight | 0.60-0.63 of 0.9 ms |

A score spent more time on parameter vectors than on its samples: it converted the update to float64, added the weights, and read two gradients. The program now adds the two float32 vectors
as it loads the trunk's matrices, and four updates share one reading of the gradients. **Scores stay in float64.** In a prototype, float32 scores erred by up to 2.0e-7, which is the whole tolerance.

These changes were not timed by themselves:

- A worker computes the scale after it has sent its requests, and a single host skips the exchange of its sum.
- A coordinator without members no longer encodes a model delta before it starts the probes. We blamed that for the probes' start 14 ms into a protected step, but the median job still starts at 13.
- A step with protected members divides its probes into about three jobs per worker, of at least 16 samples each. On 32 cores, the median job then ended at 29 ms instead of 61, for 315 CPU ms instead of 271.
  Consenting steps do not, because their cores are busy and each part adds passes over the weights.
- A protected node tests all its rules by dot products before it runs a pass, as a worker does. That had saved the workers 24 of 128 passes per step.

## The idle cores

We guessed that the 11 workers fell behind because they share their cores with agents and scorers, and that scores could fill the end of a step.

| Variant | 4 cores and 36 members: cores busy with agents, the worker and scorers | 32 cores, one run each: median step, ms |
| --- | --- | --- |
| Unchanged | 2.45, 2.14, 2.41 | 138 |
| Scores at idle priority | 2.38, with longer commit gaps | |
| Agents at niceness 19 and scorers at 10 | 2.57, 2.40 | |
| Both | 2.60, 2.51 | 138, on a noisy host |
| Both, and 16 workers | | 140, with a quarter more worker CPU time |

**None was kept.** The guess was wrong: at least 32 threads are runnable during 85% of a step. About five of the seven cores are not idle, but spend time that is charged to no role. We did not find where. A [later profile](step-timeline.md#four-workloads-at-commit-35d6a593) showed that they are idle.
Only 4 ms lie between the last verdict and the next model.

## What would halve a rule, and why it was not built

These were worked out on paper.

| Idea | Obstacle |
| --- | --- |
| Skipping the probe's confident samples | A loss can fall to 0, so the skipped losses must total less than the update's effect. That is about 0.03 over 64 samples, or one sample's loss. |
| Bounding the remaining samples by those already evaluated | It is no bound, and a wrong verdict breaks a promise. |
| Differences from the parent's activations | Each product becomes two. With AVX2, 16-bit integers are at most twice as fast, and the stored activations add 3 MB per probe. |
| A first pass in 16-bit integers | We estimate a logit error of 4e-4. Its margin equals a typical gain, so half of the rules would run twice. |
| A float32 probe gradient with a measured error | With the float64 losses and the measurement, it costs as much as the float64 gradient. |
| Float32 for a score's encoder only | It would save about 2% of a step's CPU time, and use a quarter of the tolerance. |

A rule's job also spends about 0.8 ms in Python with cold caches, spread over unpickling, the cross-entropy and the program's buffers. No part of that exceeds 0.3 ms, and it was left alone.

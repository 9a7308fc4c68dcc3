# What separates the step rate from the roofline

## Problem

The first compiled version reached 3.5 to 3.7 times Flower on one machine and 2.1 to 2.6 on another, although
both reported the same processor name and Flower differed by only about 20% between them.

## Findings

A validation pass took 24 ms on the first machine and 44 ms on the second. We first blamed other tenants of the host, and
lost time to that guess. A later machine with the same figures was a Zen 3 without AVX-512. The compiled loss is limited by the
FMA units, so it runs at half the rate there, while Flower's eager PyTorch hardly uses the wider vectors.

| Machine | CPU seconds per step | Rate if no core were idle | Measured | Rate if scoring were the only work |
| --- | --- | --- | --- | --- |
| AVX-512 | 9.2 | 3.5 | 3.05 | 6.1 |
| AVX2 | 14.5 | 2.2 | 1.70 | 3.3 |

## A deeper pipeline did not help

Below 2 steps/s the pacer rounds the depth down to two unscored steps, which we took for the cause of the idle cores.
Commit `8e4d34d` rounds it up to three. Three alternating 30 s runs on the Zen 3 machine:

| Depth | Steps/s | Edit to last old commit, p99 |
| --- | --- | --- |
| Rounded down | 1.53, 1.60, 1.67 | 1.3 to 1.4 s |
| Rounded up | 1.60, 1.53, 1.77 | 1.8 to 2.1 s |

It was reverted. Both variants had at most three steps in flight, so the extra depth probably only began a step early.

## Two scorers per core did

An idle scorer cannot take another worker's updates, so the worker with the longest backlog held up the pipeline on two
cores. With four scorers per worker, the kernel gives it the others' idle cores. This needs no queue shared by the
host. Three alternating 25 s runs on Zen 3, with one seed:

| Scorers per worker | Scored updates/s | Cores used by scorers | Commit gap p99, in mean steps |
| --- | --- | --- | --- |
| 2 | 390, 427, 382 | 15.9, 17.9, 15.4 | 1.3, 1.5, 1.2 |
| 4 | 458, 469, 442 | 20.0, 20.4, 19.1 | 1.5, 1.4, 1.7 |

These runs understated the cost. In the final runs of 0.1.0, of 40 s each, the gap was 2.2 to 3.1 mean steps,
against 1.3 to 1.9 for the first compiled version. Other changes lie between them, but our best explanation is that the kernel
leaves a low-priority scorer on a busy core when no core is idle, and its jobs are repeated only after 0.5 s.

Commit `0f27ee1` also repeats them once the siblings have answered six times. The machine lost much time to its hypervisor
during the comparison, so the rates say little:

| Hedging | Commit gap p99, in mean steps | Scorer CPU seconds per step | Steps/s |
| --- | --- | --- | --- |
| By time | 1.9, 1.4, 1.5 | 12.4, 11.4, 10.7 | 0.90, 1.27, 1.60 |
| Also when overtaken | 1.4, 1.3, 1.4 | 12.5, 12.3, 13.0 | 1.05, 1.25, 1.03 |

It was reverted. A larger threshold, on a quiet machine, is the next thing to try.

## What remains with direct scoring

With AVX-512 a step takes 9.0 CPU seconds, which allows 3.6 steps/s; we measure 3.4. Scoring alone would allow 6.2.

The Zen 3 machine's 32 cores are 16 with two threads each. A pass takes about 28 ms there on an otherwise idle core
([AVX2 kernels](avx2-kernels.md)), so scoring alone would allow about 570 updates/s. 3.5 times Flower is 525 to 605, which
leaves nearly nothing for traversal. Only less arithmetic would close that gap.

## What remains with sampled scoring

A step takes about 4 CPU seconds, so even fully busy cores would allow only 8 steps/s. One unverified run with client traffic
reached 6.7 to 7.1 after step 600, at 3.3 CPU seconds. We did not find why early steps are slower; first-touch page faults are a
candidate, because workers and agents grow by 4 GB in all during the first minute.

- 28 workers instead of 16 gave 6.6 against 7.4 steps/s, without traffic, for 26% more worker CPU time.
- A worker's profile is flat: compiled passes 18%, TLS and sends 19%, the scorers' requests 8%, and no other line above 3%.
  Passing updates to scorers through shared memory would therefore save about 3% of a step, and was not built.

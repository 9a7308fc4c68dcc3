# What separates the step rate from the roofline

## Problem

The [final figures](../docs/performance.md) are 3.5 to 3.7 times Flower on one machine and 2.1 to 2.6 on another, although
both report the same processor name and Flower differs by only about 20% between them.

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

## Not tried

- A worker has two scorers, and an idle scorer cannot take another worker's updates. More scorers per worker, or one
  queue per host, would show whether uneven shards cause the idle time.

# Sums and trunk products once per visit

## Problem

Compiled passes took 42% of an agent's CPU time, and probe gradients 17% of the scorers'. Cycle counters around each kernel of a local visit of 10 samples
showed that the products over tokens already ran at 25 to 30 of the 32 multiplications per cycle of AVX-512. The rest did not:

| Kernels of a visit, warm | Microseconds of 927 |
| --- | --- |
| Products over tokens | 350 |
| Attention | 110 |
| Outer products, added to memory for each sample | 130 |
| Products of one vector with a matrix, which load a weight per multiplication | 150 |
| Unfolding the first layer norm's gradient, for each sample | 40 |
| Elementwise kernels, norms and copies | 150 |

A visit has 35 million multiplications. That is 0.39 ms on a whole AVX-512 core at 2.8 GHz, and 1.35 ms on one of the two threads of a Zen 3 core at 3.25 GHz.

## Design

1. **Deferred sums** (`deferred_sums.py`). The loop over the samples saves the factors of each outer product, and one pass after it sums them in registers.
   A kernel that is linear in per-sample buffers runs once, on their sums. Every other term goes to an accumulator that has its vectors contiguous.
   One mechanism now serves the visit, the encoder's backward pass, the trunk and the loss gradient.
2. **Groups of four samples** (`grouping.py`, `schedule.py`). A product of a vector and a matrix runs on four samples at a time, and prefetches its next tile.
   The kernels between such products still run on one sample. A group must store each sample's forward pass, so the compiler declines where that exceeds the matrices.
   Sums across SIMD lanes share their shuffles, and the backward pass of attention reuses the forward pass's numerators.
3. **The loss gradient runs one sample at a time** for encoders of up to a million parameters. With one sample per lane, a block's 2.4 MB left the L2 cache.
   That mode had won only because of the outer products and the trunk.
4. **A consenting node omits the trunk's gradient,** which its worker computes.

## Each change by itself

Variants alternated on one virtual core of an Ice Lake machine that other jobs shared, with 8 MB overwritten before each call. A figure is the range of three runs'
median ratios to the code before these changes. The AVX2 rows have Zen 3 code on the same processor.

| Pass | Code | 1 | 1 to 3 |
| --- | --- | --- | --- |
| Local visit, 10 samples | AVX2 | 0.88-0.92 | 0.84-0.88 |
| | AVX-512 | 0.83-0.87 | 0.82-0.85 |
| The same with 4 | AVX2 | 0.83-0.88 | 0.81-0.84 |
| | AVX-512 | 0.81-0.84 | 0.78-0.81 |
| Split visit on the node | AVX2 | 1.00-1.01 | 0.97-1.00 |
| Trunk on the worker | AVX2 | 1.04-1.07 | 0.92-0.98 |
| Float64 gradient of a probe | AVX2 | 1.00-1.04 | 0.82-0.88 |
| | AVX-512 | 0.99-1.03 | 0.73-0.78 |
| Gradient of 128 samples of a draw | AVX2 | 0.98-1.02 | 0.76-0.81 |
| | AVX-512 | 0.94-0.97 | 0.67-0.70 |

Other models with all changes, in one run each:

| Model | Visit, AVX2 | AVX-512 | Probe, AVX2 | AVX-512 |
| --- | --- | --- | --- | --- |
| Ten times the parameters | 0.50 | 0.59 | 0.79 | 0.96 |
| Convolutional | 0.93 | 0.84 | 1.03 | 0.89 |
| Two blocks of width 40 | 1.04 | 1.02 | 0.97 | 0.97 |

The median error of a visit's gradient against float64 is 2.7e-7 of its norm, as before.

## What failed, and what remains

- **We expected a third, and got a sixth.** With cold caches, groups gain little for the stand-in: they save 130 microseconds of loads from the L2 cache, and double the workspace to 760 KB.
- The first accumulators had the layout of the gradient. A convolution's weights are strided there, and its probe took 1.3 times as long as before.
- Sums were first written a column at a time, which keeps an operand in the L1 cache. With ten times the parameters the accumulators exceed the L2 cache, and ran at a third of the rate.
- One sample at a time does not help the forward pass, with or without token tables: 0.96 to 1.04 for the stand-in, and up to 1.5 for other models.
- Passing integer inputs without NumPy conversions would save about 50 of a cold visit's 2,000 microseconds, and was not built.
- With AVX2, two thirds of the kernels' time is now in products at the multiplication rate. Only 16-bit integer products would halve that. Their error of about 1e-4 would move
  a large share of the 8-bit gradient's elements across rounding boundaries, so that no replay could confirm a visit. They were not built.

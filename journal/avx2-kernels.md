# The compiled passes on AVX2

## Problem

Scorers used two thirds of a step's CPU time on a Zen 3 machine. Its virtual cores behave as SMT threads: a loop of FMAs
runs at 6.4 billion vectors per second alone, and at as little as 3.2 with all 32 busy. A validation pass took 32 ms alone
and 46 to 62 ms under load. Its multiplications need about 23 ms of a whole core, so little idle time was left to remove.

| Kernel, before these changes | ms alone | Products at the FMA rate |
| --- | --- | --- |
| Feed-forward product, GELU and pooling | 15.3 | 10.6 |
| Attention scores and values | 3.9 | 2.6 |
| Layers after pooling | 3.4 | 2.1 |
| Token table and its lookup | 3.2 | 1.2 |
| Attention output | 2.7 | 2.6 |
| Softmax, norms and the rest | 3.5 | |

## Each change by itself

Variants ran in random order in 32 processes. The gain is relative to the original pass; equal variants differ by about 1%.

| Change | Zen 3 | Zen 5, AVX-512, four processes |
| --- | --- | --- |
| Inner loops of products unrolled four times | 6 to 7%; none with one process | -2% |
| GELU before pooling as the 32nd power of a polynomial | 3% | 1% |
| Layers after pooling on two blocks at a time | 2% | 1% |
| Rows padded against L1 conflicts | 1%; 3.5% of the gradient | 2% |
| Row offsets of a lookup computed outside its column loop | 1% | 1% |
| Elementwise operators interleaved over four points | 0.6% | 0.6% |
| More than 8 accumulators preferred | 0.5% | none |

The new GELU increases rounding errors. When the trunk used it too, the root mean square error of a score on 64 samples rose
from 2.2e-8 to 2.8e-8, and the maximum to 1.0e-7. The trunk therefore keeps the rational function.
Whether that helps is unproven: on the weights of another training run, the final AVX2 code gave up to 2.9e-8, and a maximum of
1.1e-7 among 576 scores on 48 or 64 samples.

A padded convolution is now split into its interior and its edges, so that the interior can use token tables. A lookup is
no longer fused into pooling, which gained 17 to 22% for a one-layer encoder.

## Result

Time relative to the previous code, as the range of three runs with both versions interleaved.

| Pass | Zen 3, 32 processes | Zen 5, four processes |
| --- | --- | --- |
| Loss of 1,024 samples | 0.86-0.87 (45 against 52 ms) | 0.94 |
| Loss of 48 or 64 samples | 0.88-0.89 | 0.96-0.98 |
| Gradient of 64 samples | 0.87 | 0.88-0.89 |
| Visit of 10 samples, warm caches | 0.84 | 0.89-0.90 |
| Loss with 10x the parameters | 0.89-0.92 | 0.96-0.97 |
| Convolutional loss | 0.51-0.52 | 0.86-0.88 |
| Convolutional visit | 0.97 | 1.06 |

## Failures

| Attempt | Result on Zen 3 |
| --- | --- |
| Winograd's inner product for half of the terms, on the idle adders | Up to 16% faster in handwritten assembly under load. The generated pass was 12% slower, even without correction terms |
| Disabling LLVM's instruction scheduler | 19% slower |
| 16 samples per block | 35% slower |
| Caching the first norm, or not caching the embeddings | 2% and 9% slower, in a noisy run |
| Unrolling eight times, aligned loops, another transposition sequence | No gain |

These were only estimated. One level of Strassen's algorithm gains about 2% at width 64 after its additions, and perhaps 8% at
width 208. Folding the output projection into the values quadruples the attention product. 16-bit integer products would err by
about 1e-6 in a score, five times the tolerance.

## Agents

An agent's caches are cold, so each NumPy call costs several times its usual time. Groups of 30 forked agents ran the variants
together, over TLS, on Zen 5. Three rounds, in CPU ms per visit of 10 samples:

| Variant | ms |
| --- | --- |
| Final | 2.52, 2.51, 2.76 |
| Without reading 128 samples ahead, and with the scalar permutation | 2.79, 2.85, 3.07 |
| With the scalar permutation only | 2.59, 2.61, 2.80 |
| Addresses from `array.ctypes` | 2.65, 2.63, 2.84 |
| Not kept: no task per request | 2.47, 2.46, 2.66 |
| Not kept: one workspace per core, shared by all agents | 2.51, 2.58, 2.76 |

In alternating runs, the median of nine rounds fell from 3.0 to 2.6 ms on Zen 5, and from 3.6 to 3.2 ms on Zen 3, where the worst
round took 3.8. About 1.2 ms is the compiled encoder, and about 1 ms is TLS, framing and the event loop.

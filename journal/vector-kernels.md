# Fused vector kernels

## Problem

Encoding a tensor and building an update are several elementwise passes over 563 KB. NumPy reads and writes the whole vector once per operator, and had 18% of a worker's time.
Two prototypes each wrote such loops as LLVM text, in about 250 lines each and without checking the lengths of their arrays.

## Options

| Option | Result |
| --- | --- |
| The model compiler | It has no integers, bit operations or per-block results, and compiles for one length. |
| LLVM text per kernel, as in the prototypes | Fast, but the rounding alone took 40 lines that no reviewer could check against a formula. |
| Numba | Not tried: it is another large dependency, and would compile again in every agent. |
| **A Python function on one block, traced to LLVM** | The same rounding takes 7 lines with NumPy's operators. |

## Choice

`backends/vector_kernels.py` traces the function twice, for whole blocks and for the last block of a segment, and compiles it with the model compiler's back end and code cache.
The last block passes through the stack, because AVX2 has no masked loads of bytes. No operation is fused or reordered, and a sum always has eight partial sums, so every processor computes the same bits.
The checker relies on that: it repeats the rounding of the weights in NumPy, bit for bit.

A kernel compiles in about 35 ms. A call checks each array's size, dtype, layout and writability, and costs about 6 µs with warm caches.

| Microseconds for 140,000 elements, warm, on one Xeon core | AVX-512 | AVX2 |
| --- | --- | --- |
| Round to 8 bits | 42 | 59 |
| Expand 8 bits | 15 | 13 |
| Scale, and sum the squares | 22 | 23 |
| Dot product and norm | 22 | 23 |
| Add to the sum, fingerprint, label product | 62 | 58 |

The last four are bound by the caches, so the vector width makes no difference. Blocks of 32 instead of 64 change none of these by more than 12%. They made the rounding of a share 13 to 25% faster with AVX2, which has too few registers for its 64 lanes.

## What it gained

The passes over one applied update with one rule were timed alternately in one process with AVX2 code, after overwriting 32 MB. In three runs, NumPy took 915, 1,049 and 1,105 µs, and the kernels 549, 641 and 678.
We estimate that at 6% of a worker, since half of the updates are vetoed. Cold, the kernels take six times their warm time: they wait for the scale, the probe's gradient and the sum, which no fusion avoids.

# Compiling the validation loss

## Problem

Each scored update needs the loss of 1,024 validation samples at its own weights. Eager PyTorch took 250 ms, and
scorers used 52 CPU seconds per step. The budget is 35 ms. The fast path must come from the user's module.

With pooling moved before the last linear layer of the encoder, the stand-in needs 2.63 GFLOP of matrix products.
A loop of only FMAs reached 114 to 158 GFLOP/s on one Zen 5 virtual core, depending on the load on the others, so the
roofline is 17 to 23 ms. All figures here come from a busy, shared machine, where the same code varies by up to 1.8x.

## Options

Milliseconds on one core, minimum and median of eight runs. None of the libraries had the pooling rewrite, which
removes 28% of the arithmetic.

| Option | Minimum | Median | Note |
| --- | --- | --- | --- |
| Eager, chunks of 128 samples | 166 | 185 | |
| Eager with `mallopt`, chunks of 128 / 32 / 16 | 125 / 130 / 153 | 154 / 135 / 178 | |
| The same with oneDNN products, chunks of 128 | 89 | 96 | |
| `torch.compile` | 120 | 142 | 40 s to compile, 4 s when cached; needs a C++ compiler |
| OpenVINO, weights as inputs | 102 | 106 | |
| ONNX Runtime, weights as inputs | 60 | 73 | |
| Own loop generator on llvmlite | 20 | 20 to 36 | 0.25 to 0.4 s to compile |

Halide and OpenBLAS were not measured. Halide would need the same capture, lowering and scheduling code and replace
only the generation of assembly. OpenBLAS addresses only the products, as oneDNN does.

## Choice

The module runs once on one sample, and its ATen operators are recorded. Each SIMD lane then computes one sample.
Every operator vectorizes without shuffles, no pass has to track the batch dimension, and one compilation serves
every batch size. Products, normalization and softmax are all reductions, and share one register-tiled generator.

`make_fx` was the first plan for capture. Its first call takes 1.8 s and 73 MB, since it imports TorchDynamo, and
`torch.export` adds 1.3 s. A `TorchDispatchMode`, on which both are built, takes 0.02 s. It also sees real strides, so
views need no code. The cost is a dependency on private PyTorch functions; the PyTorch version is pinned.
Compilation is short enough that there is no disk cache.

## Each change by itself

Minimum milliseconds of 20 interleaved runs, with one feature removed.

| Variant | Stand-in | 10x the parameters, 256 samples | Convolutional |
| --- | --- | --- | --- |
| Complete | 19.6 | 41.6 | 7.9 |
| No register tiles | 62.2 | 156.2 | 26.2 |
| No fusion, and therefore no pooling rewrite | 31.4 | 60.7 | 9.8 |
| No pooling rewrite | 25.5 | 58.5 | 7.9 |
| No cached embedding lookup | 22.2 | 44.5 | 8.5 |
| No partial sums | 19.5 | 40.0 | 7.9 |
| AVX2 code on the same CPU | 39.9 | 84.5 | 16.4 |

## Other models

Median milliseconds of seven alternating runs under heavy load, with the worst run in parentheses. Eager uses
`mallopt`. Padded batches gave ratios within 0.8 of these.

| Model | Samples | Compiled | Eager | Ratio |
| --- | --- | --- | --- | --- |
| Stand-in | 1,024 | 35.7 (39.0) | 166 (173) | 4.6 |
| Stand-in | 64 | 2.9 (3.1) | 11.3 (13.5) | 3.9 |
| Three blocks | 1,024 | 83 (85) | 317 (324) | 3.8 |
| 1.45 million parameters | 256 | 50 (52) | 160 (162) | 3.2 |
| 37 tokens, widths 62 and 251 | 1,024 | 42 (46) | 230 (239) | 5.5 |
| 256 tokens | 64 | 59 (65) | 115 (118) | 1.9 |
| `nn.TransformerEncoder`, two layers | 1,024 | 54 (78) | 201 (313) | 3.7 |
| Convolutional example | 1,024 | 14.5 (15.0) | 41 (44) | 2.9 |
| MiniLM with LoRA, 24 tokens | 64 | 320 (331) | 770 (798) | 2.4 |

An evaluator for a new batch of 48 samples takes 0.2 to 0.5 ms to construct.

## Accuracy

Error of a score against float64 on 64 samples, after 1,500 Adam steps. The tolerance is 2e-7.

| Summation | Root mean square | Maximum |
| --- | --- | --- |
| Eager | 4.7e-8 | 1.4e-7 |
| Sequential (149 scores; the other rows have 499) | 5.0e-8 | 1.3e-7 |
| Partial sums of 64 terms in matrices and 16 in vectors | 3.8e-8 | 1.2e-7 |
| 64 and 8 (chosen) | 3.4e-8 | 9.7e-8 |
| 16 and 8 | 3.1e-8 | 9.3e-8 |

On 1,024 samples the maximum of 11 scores was 1.5e-8. Most of the error arises after pooling, where nothing averages it.

## Failures and wrong guesses

- Tiles that had to divide their axis left prime sizes without any: 88 ms. Overlapping the last tile gave 32 ms.
- The first AVX2 code took 53 ms: its 2 x 6 tile kept six operands in registers instead of two.
- The stand-in's workspace is 1.2 MB, above the 1 MiB L2 cache. Computing in place gained nothing (19.7 against 19.6 ms).
- Folding a layer norm's affine into the next product, and caching the first norm, were planned. The three kernels of a
  norm take 0.35 ms together, so neither was built.
- Winograd's inner product moves work to Zen's idle adders. A C kernel gained 6 to 28% before its correction terms,
  least under load. It also adds rounding error, so it was dropped.
- Attention stores its scores for 16 samples. At 512 tokens this needs 145 MB and is about as fast as eager, hence the
  workspace limit. Batches that fill less than half a vector also run eagerly.

## Distance from the roofline

Alternating with the FMA loop on six cores, the loss ran at 65 to 70% of that loop's rate, counting only products.
The query, key and value product alone runs at 165 GFLOP/s. Of the remainder, GELU takes about 1.7 ms, softmax 0.9 ms,
the norms 0.7 ms and reading the cached embeddings 0.5 ms.

## One product per distinct token

The sections above predate this change. With all 32 virtual cores busy, the loss took 36 to 38 ms. The guess was that
two SMT threads overflow their shared caches. Cycle counters around each kernel refuted it: at the rate of the first
product, the products alone account for 27 ms, and no change of tile or layout helped. Only removing arithmetic did.

The query, key and value product is linear in the embeddings, apart from the norm's mean and scale, and only 5,061 of
the 32,768 tokens are distinct. `tabulation.py` distributes the product over its operand's terms. Each run then computes
a table with one row per distinct token, and the product becomes a lookup. The lookup loads a vector from the row of
each lane and transposes them in registers.

CPU time with all cores busy, as the median of 128 ratios to the previous code, in random order.

| Variant | Ratio | Note |
| --- | --- | --- |
| Table, first version | 1.17 | Fusion moved the product of the positions into every block |
| Table, with that product computed once | 0.93 and 0.98 | Two runs. The 3.9 MB table misses the L2 cache |
| The same, prefetching 128 bytes ahead | 0.93 | |
| The same, prefetching the next token's row (chosen) | 0.895 | 32.1 against 35.9 ms |
| Chosen, without the cached embedding lookup | 0.91 | |
| Chosen, on 64 samples | 1.01 | Ratio of means 1.03; 933 of 2,048 tokens are distinct |

Three alternating runs of whole evaluators in separate processes gave 0.86, 0.90 and 0.97 for 1,024 samples, and 1.05,
1.06 and 0.99 for 64.

The table takes 2.0 ms and the lookup 2.6 ms; the product took 8.3 ms. Compilation takes 0.2 s longer, and the gradient
programs run as fast as before. After 800 Adam steps, the largest error of 199 scores on 64 samples was 3.6e-8, against
3.4e-8 before.

The gain depends on how often tokens repeat, and on the first layer's share. In five alternating runs of one process on
the busy machine, the ratio was 0.74 for width 256, 0.95 for 37 tokens of width 62, 0.98 for three blocks and 1.02 for
width 32. MiniLM gets no table. A batch without repeated tokens pays for both the product and the lookup; that case was
not measured.

These changes were each measured with all cores busy, and dropped.

| Change | Ratio |
| --- | --- |
| Padding of power-of-two strides | 1.00 |
| Four other tile costs and limits | 1.02 to 1.03 |
| A maximum that ignores NaN | 1.01 |
| GELU with a monic denominator, which replaces an FMA with an addition | 1.00 |
| GELU without its division, as a bound on any cheaper sequence | 0.99 |
| Winograd's inner product, even without its correction terms | 1.03 to 1.06 |

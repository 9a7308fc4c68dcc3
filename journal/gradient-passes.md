# Gradient passes

## Problem

In the [baseline](baseline.md), agents and workers used 10 of the 11 CPU seconds that a step may take. An agent's visit
of 10 samples cost 10.5 ms. Its arithmetic is about 0.1 GFLOP, or less than 1 ms.

Each agent runs once in five steps, so its caches are cold. The figures for visits therefore come from 200 forked
production agents, visited in rotation over TLS with log-uniform sample counts that average 10. They are the agents'
whole CPU time, after three rounds of warm-up. Other jobs shared the machine; equal runs differ by about 10%.

## Choice

The [scoring compiler](scoring-compiler.md) records `torch.autograd.grad` like any other function, so the gradient passes
are derived from the user's module too. Each row reverts one change, in alternating runs:

| Variant | CPU ms per visit | Private MiB per agent |
| --- | --- | --- |
| Final | 4.1, 4.0, 4.1 (worst of 7 runs: 4.4) | 13 |
| Every computation on a thread, instead of short ones on the event loop | 4.9, 4.9, 5.1 | 13 |
| One sample per SIMD lane, as in scoring | 6.2, 6.5 | 16 |
| No factorization of the gradient of pooling | 4.5, 4.5, 4.7 | 13 |
| Eager PyTorch on a thread | 10.7, 9.7, 10.6 | 16 |
| Lower bound: an encoder that computes nothing | 1.9, 2.3, 2.2 | 13 |

- **SIMD along a tensor axis.** Ten samples fill 16 lanes badly, and a block's intermediate results exceed the L2 cache.
  One sample at a time needs 355 KB. Each kernel takes the axis with the lowest estimated cost, and strided operands
  are transposed first. With warm caches the backward program takes 0.65 to 0.72 ms, about 115 of 156 GFLOP/s.
- **Factorization.** The gradient of pooling is an outer product, so the two backward products of the last linear layer
  run once per sample instead of once per token.
- **Recomputation.** The backward program repeats the forward pass, 0.2 ms. Storing its results, about 1 MB of cold memory,
  was estimated to cost as much and was not built. The cost grows with the model: the gain over eager is 1.2x at 3
  million parameters and 0.9x for MiniLM, so encoders above 4 million stay eager.
- **Dropout masks are inputs,** drawn by PyTorch's generator in the eager order. Compiled and eager visits thus agree.
- **The loss gradient keeps one sample per lane.** The modes are equal for the stand-in; lanes are 1.7x as fast for the
  convolutional example and with 10x the parameters.
- **The sample permutation** works on the next square instead of the next power of 4, which removes 70% of its hash
  evaluations at 20 million samples. It had cost 0.2 to 0.5 ms per visit.

## Other passes and models

CPU ms, eager and then compiled. The last two columns have warm caches and padded batches, with all cores busy.

| Model | Visit | Trunk, 10 samples | Loss gradient, per sample |
| --- | --- | --- | --- |
| Stand-in | 10.6, 4.1 | 1.7, 0.31 (best run 0.19) | 0.45, 0.14 (best run 0.10) |
| `examples/custom_model` | 6.1, 2.9 | 2.1, 0.17 | 0.14, 0.03 |
| 10x the parameters | 37, 21 (25 MiB) | 6.0, 3.6 | 2.0, 1.1 |

The relative error against float64 is 2e-7 to 3e-7, slightly less than eager float32. Compilation adds about 1 s to
an agent launcher's start-up and 1.4 s to a worker's. A trunk pass batched over a shard was not built: each member needs
its own weight gradient, and all 400 passes now take 0.1 CPU seconds.

## What failed, and what remains

- The goal was 3 ms per visit. Half of the 4.1 ms is not the model: TLS and the kernel move 400 KB, and Python runs
  with cold caches. Generating 10 synthetic samples alone takes 0.4 ms.
- No gain beyond the noise came from glibc's trim and mmap thresholds (a warm agent has almost no page faults), from
  transparent huge pages (2 MiB more per agent), or from omitting a copy of the weights.
- Answering in the receive loop, with no task per request, gave 3.7 ms in one run. It was rejected, because one long
  or delayed reply would block the connection's other requests.
- Cache-line alignment of the gradient did nothing for the encoder, and saved 15% in the trunk.
- The first vectorizer required the lane count to divide the axis. A trunk of width 810 then took 9.8 ms; with a second
  kernel for the remainder it takes 2.6 ms. A large trunk is still limited by reading its weights once per sample.
- PyTorch's decomposition of `stack` imports SymPy, which nearly doubled the compilation time. A test now detects that import.
- The check against eager execution rejects `nn.TransformerEncoder` in training mode. The likely cause is dropout on
  sequence-first tensors, whose masks cannot be drawn per sample. Such an encoder runs eagerly on agents.

## Overhead per call

Medians of 60 alternating calls on 10 samples, in CPU ms, after overwriting 96 MB to empty the caches.

| Change | Pass | Before | After |
| --- | --- | --- | --- |
| `run_once`: no bound program, interleaving or aligned copies | Encoder forward | 0.63 | 0.56 |
| | Encoder backward | 1.25 | 1.16 |
| The same, with the caller's gradient buffer | Trunk | 0.59 | 0.52 |
| One program, which runs the encoder's forward pass once | Local visit | 1.89 | 1.42 |

Not copying the weights again gained nothing measurable. Storing the forward pass was again not built: merely writing and reading
its 1.3 MB with cold caches takes 0.23 ms, and repeating it about 0.3 ms. An evaluator for 32 new samples costs 0.2 ms more than a reused one, or 0.5 ms with
cold caches; it was left alone.

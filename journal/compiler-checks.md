# Checking the compiler

## Problem

A compiled program was compared with eager execution once, on 8 random samples and nearly initial weights. A wrong loss
would be a wrong veto or credit.

## Differential tests

About 70 encoders ran compiled, eagerly and in float64, on padded and unpadded batches, at two scales of the weights.
Some were written to defeat the check. No ordinary architecture was compiled wrongly, but two faults of the eager path appeared.

| Construct | Largest error in a sample's loss | Resolution |
| --- | --- | --- |
| `nn.TransformerEncoder`, pooled without the mask | Logits differ by 85% | Its fused path zeroes padding only while no gradient is recorded, so a veto subtracted the losses of two functions. That path is disabled |
| `x.float()` or `torch.zeros` in the module | Float64 evaluation raises | Float32 results are promoted |
| A branch on `torch.is_grad_enabled()` | 0.1 | The loss is captured without gradients |
| Integers above 2^24 | 10 | Refused |
| `expm1` near 0, then rescaled | 0.06 | A Taylor series |
| `torch.tensor([x.max()])`, which reads `x` without the dispatcher | 60% of the gradient, once `max()` compiled | Refused, as are bit casts |
| A constant embedding row before a layer norm, which cancels in the token table | 2e-4, against 5e-6 eagerly | Detected on real samples |
| A branch on the batch size, or on weights while `is_compiling()` is false | 0.1 and 10 | Detected on real samples and weights; a visit's gradient stays wrong |

Then 3,000 random compositions of 19 operators ran with odd sizes on three instruction sets. They found one fault, in the
merging of equal copies that had just been added. The remaining outlier is the gradient of a nearly constant function.

## Choice

Evaluators repeat the comparison on their own samples and the current weights:

| Compared | When | Tolerance | Beyond it |
| --- | --- | --- | --- |
| Each program with eager execution | At compilation | 2e-5 of the norm; 1e-10 in float64 | That pass runs eagerly |
| Float64 programs with eager execution, on up to 8 real samples, or 2 for a pretrained encoder's kernels | Every 32nd pass, or 512th below 8 samples | 1e-10 of the norm | The host's workers run eagerly |
| A probe's float32 logits with float64 | Every step | 4 times the largest difference is the rules' margin | Samples are repeated in float64 |
| Float32 validation losses and gradients with float64 | Every 64th pass | A score's error has a deviation of 5e-8; 1e-5 of the gradient's norm | Float64 until a check passes |

A check costs about seven compiled passes, or 0.3% of the passes between two checks. These were rejected on paper:

- **One tolerance.** With three times the weights, eager float32 itself erred by 5e-4 in a two-layer transformer. A
  tolerance that admits this misses the constant row. Float64 therefore arbitrates when the two results differ.
- **A strict gradient tolerance.** Among millions of ReLU inputs, rounding changes some sign, and a correct program would
  be disabled sooner or later.
- **A check per evaluator.** Sampled scoring creates two evaluators per step, which now use the check of the whole set.
- **A check on agents.** Eager passes need 3 MiB more memory in each agent, and an update is vetoed and scored as it arrives.

## Tolerances derived from scores

Those tolerances (1e-6 per sample or 8 times the eager error, and 1% of a gradient) accepted results that miss the 2e-7 of a
score, and eager float32 was no safe fallback either: `x + 1e4 - 1e4` is equally wrong in both. With float64 programs, one
comparison became two, each of which can be strict:

1. **Is the program right?** Compiled float64 against eager float64, to 1e-10, on 8 random samples in every 32nd pass. Sign changes
   no longer force a loose tolerance. A model whose Python code reads a value that depends on the weights is not compiled for evaluation.
2. **Is float32 accurate enough?** Float32 against float64 in every 64th pass. The weighted errors must predict a deviation of at most
   3.5e-8 in a loss; the stand-in and the convolutional model have 0.8e-8 to 2.7e-8 on subsets of 32. A gradient may be off by 1e-5 of its norm; theirs are
   off by 2e-7 to 4e-7. Models with kinks compute gradients in float64, since a sample of passes would not find a rare sign change.

## The abort beside CUDA libraries

With PyPI's torch 2.14.1, compiling MiniLM aborted in 2 of 2 runs: LLVM mapped code and constants more than 2 GiB apart. We first tried llvmlite's
memory manager, which reserves all sections together, but it aborts too ("All memory must be pre-allocated"), for example on softmax. The large
code model works. Against the small one, a forward pass took 2% longer with static relocation and 5% with position-independent code, and gradients the
same time (medians of 80 alternating runs).

## The design in release 0.5.0

### Precision and checks

Verdicts equal those of a float64 evaluation, and scores are within 2e-7 of the same [estimate](../docs/pay.md#scores) in float64. Compiled code is [compared periodically](#choice) with eager execution, and if they differ,
the uncommitted steps are repeated, and all workers of that host evaluate eagerly until they restart.
A measurement within a safety margin of a rule's limit is repeated in float64. That margin comes from a measurement, and is not a proven bound.

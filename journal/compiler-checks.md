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

Evaluators repeat the comparison on their own samples and the current weights; [the manual](../docs/models.md) has the
schedule. A check costs about seven compiled passes, or 0.3% of the passes between two checks. These were rejected on paper:

- **One tolerance.** With three times the weights, eager float32 itself erred by 5e-4 in a two-layer transformer. A
  tolerance that admits this misses the constant row. Float64 therefore arbitrates when the two results differ.
- **A strict gradient tolerance.** Among millions of ReLU inputs, rounding changes some sign, and a correct program would
  be disabled sooner or later.
- **A check per evaluator.** Sampled scoring creates two evaluators per step, which now use the check of the whole set.
- **A check on agents.** Eager passes need 3 MiB more memory in each agent, and an update is vetoed and scored as it arrives.

# Sampled scoring

## Problem

Direct scoring evaluates about 210 updates on 1,024 validation samples in every step. `sampled` has a budget of 0.5 CPU
seconds per step, and should allocate at most 0.1% of revenue differently over 1,000 steps (the *payout distance*).

The first-order term of a score is exact and costs one dot product. Only the remainder is estimated, on one subset `S` per step:

```text
score = -grad L_validation . u + (L_S(theta) - L_S(theta + u) + grad L_S . u)
L_S   = sum over S of loss / (validation_sample_count * inclusion_probability)
```

This is unbiased for any positive inclusion probabilities. The decision is which to use, and the size of `S`.

## Method

The [experiments](../experiments/README.md) record first-order scores in every step, and every update's remainder on every
validation sample once in 100 steps. **The payout distances are resampled from these, not measured on 1,000 directly scored
steps:** each step takes the remainders of a random directly evaluated step. The transformer's 400 steps are repeated to
make 1,000. Reusing remainders favors the rotating subset; the correlation of two steps' remainders, 75 steps apart, was only 0.1.
Each figure is the mean of two trials, so small differences in distance are noise.

## Options

Payout distance / RMS error of one score. Stand-in transformer, 400 members, steps 300 to 700 (after convergence), 4 directly
evaluated steps. `p` is the probability of a sample's label at the parent model.

| Subset size | 8 | 16 | 32 | 48 | 64 |
| --- | --- | --- | --- | --- | --- |
| Estimated CPU seconds per step | 0.13 | 0.20 | 0.33 | 0.47 | 0.60 |
| rotating | 0.154% / 8.7% | 0.118% / 6.0% | 0.064% / 4.2% | 0.052% / 3.5% | 0.049% / 3.0% |
| uniform | 0.178% / 8.3% | 0.111% / 5.9% | 0.100% / 4.1% | 0.074% / 3.4% | 0.077% / 2.9% |
| loss | 0.083% / 5.0% | 0.061% / 3.5% | 0.042% / 2.3% | 0.027% / 1.8% | 0.025% / 1.4% |
| 1 - p | 0.078% / 4.4% | 0.060% / 3.1% | 0.041% / 2.1% | 0.030% / 1.7% | 0.023% / 1.4% |
| sqrt(1 - p) | 0.110% / 5.2% | 0.074% / 3.7% | 0.057% / 2.5% | 0.036% / 2.0% | 0.040% / 1.7% |
| p (1 - p) | 0.107% / 5.8% | 0.104% / 3.8% | 0.059% / 2.8% | 0.042% / 2.2% | 0.039% / 1.9% |
| p (1 - p), no strata | 0.108% / 6.2% | 0.085% / 4.1% | 0.068% / 2.9% | 0.046% / 2.3% | 0.040% / 2.1% |
| (p + 0.25) (1 - p), chosen | 0.087% / 4.6% | 0.064% / 3.1% | 0.037% / 2.2% | 0.032% / 1.7% | 0.030% / 1.5% |

The cost assumes 0.3 ms per update and 0.04 ms per sample, and excludes the validation gradient. Other runs, at size 48:

| Run | First order only | Rotating | Chosen |
| --- | --- | --- | --- |
| Transformer, steps 300-700 | 1.7% | 0.052% | 0.032% |
| Transformer, steps 0-700 | | 0.092% | 0.044% |
| Pooled model, steps 1,000-2,000 | 1.5% | 0.097% | 0.052% |
| The same at a constant learning rate | 16% | 1.6% | **0.50%** |
| The same with the default policy, and 4 members with label noise instead of 50 | 14% | 1.5% | **0.45%** |

## Choice

48 samples, drawn systematically without replacement, stratified by task, with probability proportional to
`(p + 0.25) (1 - p)` plus 2% of its mean. Probabilities are capped at 1, so the whole set gives the direct score. The step
records the indexes and weights, because float32 losses, and so the draw, differ between processors.

- `p (1 - p)`, the curvature of the softmax, was expected to win. It neglects confidently wrong samples, whose remainder comes
  from the curvature of the logits.
- The blend was chosen at step 112, where its RMS error was 2.5% against 2.9% for `1 - p`. After convergence the two are equal.
- Old losses suffice: drawing from those of step 250 for steps 300 to 700 raised the RMS error from 1.7% to 2.1%.
- 16 samples meet the target on the reference workload. 48 is the most that the budget allows, and other workloads need it.

**The target is missed when net scores are small**, as in the last two rows, where clean members earn a tenth as much per
sample. 64 samples still give 0.36 to 0.39%. That is one reason why `direct` is the default.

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

## First method: resampling

The experiments of commit 06fba1b recorded first-order scores in every step, and every update's remainder on every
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

## First choice

48 samples, drawn systematically without replacement, stratified by task, with probability proportional to
`(p + 0.25) (1 - p)` plus 2% of its mean. Probabilities are capped at 1, so the whole set gives the direct score. The step
records the indexes and weights, because float32 losses, and so the draw, differ between processors.

- `p (1 - p)`, the curvature of the softmax, was expected to win. It neglects confidently wrong samples, whose remainder comes
  from the curvature of the logits.
- The blend was chosen at step 112, where its RMS error was 2.5% against 2.9% for `1 - p`. After convergence the two are equal.
- Old losses suffice: drawing from those of step 250 for steps 300 to 700 raised the RMS error from 1.7% to 2.1%.
- 16 samples meet the target on the reference workload. 48 is the most that the budget allows, and other workloads need it.

**The target is missed when net scores are small**, as in the last two rows, where clean members earn a tenth as much per
sample. 64 samples still give 0.36 to 0.39%. That is one reason why `direct` was the default.

## Measurement on 1,000 directly scored steps

Compiled passes made it affordable to score every update both ways. The reference workload under the policy of the tables above (`final_learning_rate_ratio`
0.4), as the mean and the worst of four draws:

| Subset size | 16 | 32 | 48 |
| --- | --- | --- | --- |
| Resampled, steps 300-700 | 0.064% | 0.037% | 0.032% |
| Measured, steps 0-1,000 | 0.130%, 0.166% | 0.084%, 0.086% | 0.066%, 0.067% |
| Measured, steps 300-1,000 | 0.112%, 0.115% | 0.079%, 0.084% | 0.062%, 0.069% |
| Measured, steps 0-1,000, ratio 0.1 | 0.114%, 0.150% | 0.073%, 0.076% | 0.058%, 0.058% |

**The resampled distances were about half the measured ones, and 16 samples miss the target.** The estimate for little label
noise was accurate: 0.45%, against a measured 0.47%.

Attempts to improve the estimator, as the RMS error at size 48 relative to the product's design. They use all remainders of
four steps between 420 and 440. Losses are 20 steps old unless stated.

| Design | 50 members with label noise | 5 members |
| --- | --- | --- |
| Uniform | 2.71 | 4.04 |
| Importance `1 - p` | 1.11 | 1.22 |
| Importance to the power 0.8 | 1.10 | 0.89 |
| Offset of 10% instead of 2% | 1.03 | 1.03 |
| Ordered by loss instead of task | 1.07 | 1.04 |
| Importance averaged over up to 10 models | 0.99 | 0.83 |
| Losses 1, 3 and 8 steps old | 1.00, 0.99, 0.99 | 1.07, 0.72, 1.03 |
| Losses of the parent model | 0.89 | 0.47 |
| Each sample's true RMS remainder, which is unknown | 0.67 | 0.34 |

None was adopted. The parent's losses would put a validation pass before every step, and averaging needs state across steps.
Both gain little on the reference workload, and neither gives the factor of 5 that little noise needs at this size. A larger
subset does: few samples are uncertain there, and 128 reduced the error to 0.16.

## Choice for version 0.1

32 samples: the smallest measured size that meets the target in every draw, under both policies. The float32 error of such a
score against float64 was largest at step 50, with an RMS of 2.7e-8 and a maximum of 8.4e-8 (200 scores at each of six steps
from 0 to 1,000). The benchmark allows 2e-7. Little noise was not scored directly at ratio 0.1.

A wider search found less margin. Over six seeds and steps 12 to 45, with 1.44 million pairs of an update and a subset,
the largest error was 1.8e-7 for 32 samples and 1.4e-7 for 48 (AVX-512). A smaller subset would probably exceed 2e-7.

## The default, with a pool

Each step now has a [new draw](validation-pool.md), whose gradient pass also yields the parent model's losses. Most of the pay, and
of the error, arises in the first 100 steps. The RMS error at size 64, relative to the earlier design, from all remainders of
twelve steps between 4 and 92 with little label noise:

| Design | Error |
| --- | --- |
| Ordered by loss within each task | 0.96 |
| Strata of task and label | 0.92 |
| Both | 0.92 |
| Both, with importance `1 - p` | 1.00 |
| Both, with `(p + 0.6) (1 - p)` | 0.87 |
| Both, with an offset of 10% | **0.86** |
| Strata of task and label, and each sample's true RMS remainder | 0.57 |

The product uses the marked row, but orders by importance instead of loss. 64 is the smallest measured size within 0.1% over
[steps 0 to 1,000](#accuracy), narrowly; 48 gave 0.14%. After convergence it gives 0.36% over 1,000 steps.
The square-root law would make that 0.04% over 100,000, but the distance hardly fell from 250 steps (0.45%) to 1,000, so the law
is not established. The draws move 50 times as much there, so a larger subset would gain nothing.

Against float64, 2,000 scores at five models between steps 0 and 350 had a largest error of 3.7e-8.

## A size that follows the learning rate

With [draws by importance](validation-pool.md#draws-by-importance), every 13th member was scored directly and twice at each of
four sizes, in each of 1,200 steps. A schedule takes each step's score from one size. Two trials differed by up to a factor of 2, so
these distances are means over random signs of the steps' errors. `r` is the learning rate relative to its initial value.

| Size | Mean, steps 0-1,000 | Reference, 0-1,000 | 700-1,200 | Little noise, 0-1,000 | 700-1,200 |
| --- | --- | --- | --- | --- | --- |
| 16 | 16 | 0.122% | 0.040% | 0.23% | 1.9% |
| 32 | 32 | 0.082% | 0.030% | 0.15% | 1.5% |
| 64 | 64 | 0.055% | 0.020% | 0.097% | 1.0% |
| `64 r^2` | 25 | 0.074% | 0.040% | 0.15% | 1.9% |
| **`64 r`, chosen** | 30 | 0.064% | 0.040% | **0.12%** | 1.9% |

The square was expected to win, because the remainder is quadratic in the update, but it saves few samples for its error.
**Little noise misses the target narrowly:** 0.12%, or 0.14% with steps 700 to 1,200 extrapolated to 100,000. A constant 64 would just
meet it, but the pool moves seven times as much pay in steps 200 to 1,200. Scoring 230 updates took 0.58 CPU seconds with 64 samples
and 0.20 with 16, on a busy machine. With 16, the largest float32 error of 2,760 subset loss changes at step 312 was 4.6e-8.

**No bias was found.** In steps 200 to 1,200, the members' squared summed errors were 0.7 to 1.3 times their summed squared errors,
where independent errors give 1, and the total error was within 2 standard errors of zero at every size. The distance stops
falling when the pay does. With little noise, steps 200 to 450 have 85% of the error's variance and 82% of the net score. On the
reference workload, where pay continues, the distance at size 64 fell from 0.22% over those steps to 0.052% over 1,000.

Further importances, as the RMS error relative to the product's:

| Importance | Error |
| --- | --- |
| Plus the remainders of two pilot updates, at 11 steps | 0.85 to 1.29 |
| `1 - p` to the power 0.75 or 0.5 | 1.06 to 1.48 |
| Offset of 30% | 1.02 to 1.04 |
| `(p + 0.6) (1 - p)` | 0.91 before step 100, 1.03 to 1.08 later |

## Sizes for a month

The sizes above meet 0.1% within 1,000 steps, but pay is settled over a month: 26 million steps of 0.1 s, or 864,000 of 3 s. The target is now
that distance to direct scores on the whole pool. Both estimators are unbiased, so two independent draws from one pool give the error of
either. The table extrapolates each range's variance to 864,000 such steps, for every 13th of 400 members and one seed.

| Workload | Draw | Subset | Steps 0-100 | 100-250 | 250-450 | 450-700 |
| --- | --- | --- | --- | --- | --- | --- |
| Reference | 256 | 2 | 0.025% | 0.211% | 0.070% | 0.013% |
| | 256 | 4 | 0.024% | 0.209% | 0.068% | 0.013% |
| | 256 | The draw | 0.024% | 0.207% | 0.067% | 0.012% |
| | 1,024 | 4 | 0.011% | 0.052% | 0.034% to step 350 | |
| Little noise | 256 | 4 | 0.024% | 0.326% | 0.350% | 0.385% |
| | 1,024 | 4 | 0.011% | 0.077% | 0.084% to step 300 | |

**The subset hardly matters, and the draw does.** We expected a draw of 256 to suit every model, but it misses the target with 3 s steps.
The error depends on the samples drawn per second, so a step now draws 256 for each 0.2 s that it takes, up to 1,024. With 0.1 s
steps, the worst range has 0.038% on the reference workload and 0.070% with little noise. A subset of 2 would save 0.17 ms per update;
4 was kept because members also read single scores, whose error against the draw's is 3 to 11% with 4 and 5 to 19% with 2.

A subset of 4 first gained little, because a batch that fills less than half of the SIMD lanes ran eagerly. It is also too small to
average out float32 errors, or to measure them. Batches below 16 samples now run in float64, and those below 8 one sample at a time.
The largest error of a score in three benchmark runs was 2.3e-8.

CPU ms per step of the scorers' jobs, with 80 members on six shared cores with AVX-512, in one run each. Only rules and scores grow with
the number of members.

| Job | Before | After | Change |
| --- | --- | --- | --- |
| Scores | 103 | 32 | A subset of 4 in float64: 0.74 ms per update instead of 2.4 |
| Draw and baseline | 140 | 36 | A draw of 256 |
| Held-out loss | 30 | 2 | Every 16th version after the first 128; the second figure is computed from the interval |
| Measured rules | 37 | 32 | 2.2 ms per pass instead of 2.7; the scorer no longer repeats the worker's dot products |
| Probes | 149 | 129 | A float32 result of a third of the size, and checks after the reply |

Unchanged jobs took 5 to 12% less in the second run, so the last two gains are partly noise. Smaller effects, in ms per update:

| Option | AVX-512 | AVX2 | Outcome |
| --- | --- | --- | --- |
| 4 samples in float64, one per lane | 0.63 | 0.57 | |
| One sample at a time | 0.42 | 0.60 | Kept |
| Adding a float32 update to float64 weights in one call | 0.23 | | |
| Converting it first | 0.11 | | Kept |

A float64 probe gradient takes 12.7 ms with AVX-512 and 18.4 with AVX2. One sample at a time is no faster, and free transcendental functions
would save only 12 and 21%. Folding the first layer norm, as a visit does, then saved 6 and 7%. A measured rule needs every sample's loss: a partial sum decides it only if the remaining losses are smaller
than the update's effect, which is far below a single loss.

## The design in release 0.5.0

### Accuracy

The *payout distance* is the share of revenue that two sets of scores allocate differently. A single score is noisy, but the errors of
different steps are independent, and the defaults keep a month's distance near or below 0.1%. A slow step draws more samples, up to `max_validation_draw_size`. Members with large quotas have less noisy scores,
so the draw of a small cooperative [grows less](small-cooperative-cost.md#the-draw). Raise that limit if steps take longer than 3 s, and raise `validation_draw_size` if the cooperative trains for only part of the month.

The 0.1% extrapolates [one run](measurement-details.md#payout-distances-of-sampled-scoring-and-of-pools) of the stand-in with 400 members to a month. The choice of pool matters more. Two pools of 65,536 samples
gave distances of up to 1.3% with the defaults, and **up to 22%** under the monthly rule with little label noise.

**Once a model converges on clean data, pay is noisy,** because net scores then approach zero faster than their noise does.

# Incentives after convergence

## Problem

Pay is the monthly sum of scores, and almost every month comes after the loss has stopped falling. The targets: random
labels earn at most 10% of clean data per sample, and clean members are still paid. The definition of the score is fixed.

With a constant learning rate, both held for 800 steps and then failed: in steps 1,500 to 2,000, **random labels earned 11
times as much as clean data** (6.7 times with a second seed).

## Method

The [experiments](../experiments/README.md) train 400 members with 4,096 samples per step and the reference workload's 360
rules. About 3 cores were available, too few for 2,000 steps of the stand-in transformer. Long runs therefore use a *pooled
model* with 12,480 parameters, and the transformer ran 700 steps. Variants branch from shared checkpoints. Seed 1 unless stated.

Figures are pay per sample, netted over the window, relative to clean members without rules. Scores are sampled on 8
validation samples; on directly evaluated steps their RMS error was 2 to 10%. Groups other than clean members with their actual
rules show what one member would earn on the same models by changing its own rules. They have 4 to 40 members.

## Cause

The second moment is computed from clipped updates. With `clip_factor` 0.5, independent updates can supply only a quarter
of the variance that holds it steady, so it shrinks until most updates are clipped: 95% of clean members' on the pooled model,
60% on the transformer. Clipping discounts the rare samples that the model gets wrong, and the model becomes overconfident.
Random labels then act as label smoothing, and really do lower the validation loss.

## Options

Pooled model. "Decay" is 1/step down to a ratio of the initial rate. "With rule" is a random-label member with `max_skill_loss`
on its own probe of 64 or 256 correctly labelled samples, whichever pays more. Accuracy and mean confidence are on 4,096
held-out samples at the last step, or at step 2,000 for longer runs.

| Policy | Steps | Random | With rule | Clean members paid | Loss | Accuracy, confidence |
| --- | --- | --- | --- | --- | --- | --- |
| Constant | 1,500-2,000 | 1,110% | 1,016% | 74% | 0.167 | 95.7%, 97.1% |
| Constant, seed 2 | 1,500-2,000 | 673% | 654% | 57% | 0.100 | |
| Constant, `clip_factor` 0.25 | 250-750 | 0% | 34% | 100% | 0.186 | |
| Constant, `clip_factor` 1 | 1,500-2,000 | 0% | 0% | 100% | 0.154 | 95.8%, 95.1% |
| Decay to 0.1, norm limit decays too | 1,500-2,000 | 22% | 116% | 98% | 0.172 | |
| Decay to 0.5, fixed norm limit | 1,500-2,000 | 0% | 15% | 100% | 0.151 | 95.8%, 95.1% |
| | 2,500-3,000 | 73% | 282% | 81% | 0.151 | |
| **Decay to 0.4, fixed norm limit** | 1,500-2,000 | 0% | 0% | 100% | 0.191 | 95.6%, 89.7% |
| | 2,500-3,000 | 0% | 0% | 100% | 0.193 | |
| The same, seed 2 | 1,500-2,000 | 0% | 0% | 100% | 0.154 | |
| Decay to 0.25, fixed norm limit | 900-1,400 | 0% | 0% | 100% | 0.236 | 95.5%, 84.8% |

Wrong guesses:

- Ordinary decay, which scales the norm limit too, leaves 97% of updates clipped and only delays the failure.
- Tighter clipping was meant to limit what a random update can win. It limits its penalty as well.
- Ratio 0.5 had the best loss and met both targets for 1,750 steps. Its clipped share kept rising, from 66% to 73%, while
  clean pay fell. `clip_factor` 1 shows the same trend (35% to 67%), so it was rejected despite its row.
- The ratio of summed sampled to direct scores, the first check of the method, ranged from 0.3 to 3. Penalties almost cancel
  credits within a step, so its denominator is near zero.

## Choice

The rate is 0.003 until step 120 and reaches 0.0012 at step 300. The norm limit stays fixed, so one member can never move
the model further than before. The clipped share settles at 22% on the pooled model and 15% on the transformer, whose loss at
step 120 is 0.147.

| Group | Pooled, 0-2,000 | 1,500-2,000 | Transformer, 0-700 | 300-700 | Pooled, little noise, 1,500-2,000 |
| --- | --- | --- | --- | --- | --- |
| Clean: score per sample | 1.1e-5 | 1.3e-5 | 3.7e-5 | 2.9e-5 | 1.3e-6 |
| Clean: members paid | 100% | 100% | 100% | 100% | 94% |
| Clean, one `max_skill_gain` rule with limit 0 | 10% | 9% | 7% | 5% | 48% |
| Clean, two such rules | 1% | 1% | 1% | 0% | 20% |
| Clean, `max_skill_loss` on 256 real samples | 100% | 100% | 102% | 98% | 237% |
| 40% label noise | 0% | 0% | 0% | 0% | 0% |
| 997 samples, repeated | 91% | 91% | 99% | 104% | 56% |
| 61 samples, repeated | 97% | 98% | 101% | 100% | 310% |
| Overstated size (quota 32; the mean is 10) | 97% | 99% | 94% | 99% | 94% |
| Random labels | 0% | 0% | 0% | 0% | 0% |
| Random, `max_skill_loss` on 256 real samples | 0% | 0% | 20% | 0% | 105% |
| Random, `max_skill_loss` on 64 real samples | 0% | 0% | 10% | 0% | 32% |
| Random, `max_skill_loss` on 64 random labels | 0% | 0% | 0% | 0% | 0% |
| Random, `max_skill_gain` on 64 random labels | 0% | 0% | 0% | 0% | 2% |
| Random, `max_skill_gain` on 64 wrong labels | 0% | 0% | 1% | 0% | 5% |

"Little noise" has 2 noisy and 2 random-label members instead of 40 and 10.

**The cost is calibration.** Less clipping lets noisy labels make the model underconfident. The pooled model's loss is 14%
and 54% higher than at a constant rate, at equal accuracy on seed 1. The transformer settles at 0.111, against 0.094 at a
constant rate (steps 200-250), 0.093 at ratio 0.5 (300-350) and 0.159 at ratio 0.25 (325-350).

On the transformer the failure itself was not reached. At a constant rate, the net score of random labels rose from -193% to
-73% of clean data between steps 100 and 250; with the chosen policy it stays near -430%.

**Precision.** The rate is constant after step 300, so the schedule does not shrink scores further. On the transformer,
99% of scores exceed 1.7e-5 (the unit is 1e-9), and the smallest update's norm is 26 times the fingerprint tolerance of 3.9e-5.
The tolerance grows with the norm of the weights, which went from 29.5 to 31.3 in 400 steps. As a random walk that reaches 520
after a million steps, where 99% of updates would still be 9 times the tolerance. That is an extrapolation. With little noise,
1% of updates have a norm below 3e-5, which is near the tolerance, and 1% of scores are below 1.4e-7.

## What remains

- **Repeated data earns as much as new data.** Late scores pay for offsetting other members' noise, which 61 correct samples
  do as well as 100 GB. No policy above changes this.
- **Overstating size triples pay**, up to `max_quota`. Sizes are self-reported. A lower default would also shrink the batch
  of every cooperative with fewer members.
- **Random labels with a real probe exceed the target** in a window that includes the transformer's first 50 steps, and in a
  cooperative with little noise. No further limit on rules was added: the member would earn more by repeating its probe as
  training data, and its agent could withhold the same updates without any rule.
- Ratio 0.4 was tuned on these models and is close to one that fails. Nothing was run beyond 3,000 steps.

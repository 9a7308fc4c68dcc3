# Incentives after convergence

## Problem

Pay is the monthly sum of scores, and almost every month comes after the loss has stopped falling. The targets: random
labels earn at most 10% of clean data per sample, and clean members are still paid. The definition of the score is fixed.

With a constant learning rate, both held for 800 steps and then failed: in steps 1,500 to 2,000, **random labels earned 11
times as much as clean data** (6.7 times with a second seed).

## First method: a substitute model

The experiments of commit 06fba1b trained 400 members with 4,096 samples per step and the reference workload's 360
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

## First choice: ratio 0.4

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

## Measurement on the transformer

With compiled passes, 2,000 steps of the transformer take under a CPU hour. In these runs members really hold their rules, the
product's filter evaluates them, and scores are sampled on 16 validation samples. With 50 noisy members, ratio 0.4 held for 3,000 steps.
**With 5 it failed, which the pooled model had not shown:** in steps 1,000 to 2,000, scored directly, random labels earned
1,317% without any rule and 925% with one, and 20 of 153 clean members without rules earned nothing.

Variants with 5 noisy members, branched from that run at step 600 or 1,000. Parentheses give the net score when it is negative.

| Policy | Steps | Random | With a rule on 256 correct samples | Clean score per sample | Loss |
| --- | --- | --- | --- | --- | --- |
| Ratio 0.4 | 650-750 | 0% (-71%) | 343% | 2.8e-6 | 0.073 |
| Ratio 0.1, `clip_factor` 0.125 | 650-750 | 0% (-173%) | 326% | 6.5e-7 | 0.069 |
| Ratio 0.4, `clip_factor` 1.5 | 650-750 | 0% (-4,043%) | 0% (-112%) | 1.9e-6 | 0.065 |
| Ratio 0.2 | 650-750 | 0% (-1,760%) | 70% (-8%) | 1.1e-6 | 0.064 |
| Ratio 0.1 | 650-750 | 0% (-5,736%) | 0% (-377%) | 5.6e-7 | 0.065 |
| Ratio 0.4 | 1,000-1,450 | 658% | 701% | 8.4e-7 | 0.059 |
| Ratio 0.2 | 1,000-1,450 | 0% (-1,978%) | 3% (-79%) | 5.2e-7 | 0.056 |
| Ratio 0.1 | 1,000-1,450 | 0% (-6,019%) | 0% (-238%) | 3.5e-7 | 0.058 |

The second row shows that what matters is the norm limit relative to the learning rate, and not the rate itself.

## Current choice: ratio 0.1

The rate now falls until step 1,200; steps before 300 are unchanged. Ratio 0.2 is marginal, and `clip_factor` 1.5 would triple
how far one member can move the model.

- The reference workload's loss in steps 900 to 1,000 rises from 0.100 to 0.156. In branches from step 850, ratios 0.2 and 0.1
  both gave 0.152. Held-out accuracy was 98.6% at both 0.4 and 0.1, and mean confidence fell from 94% to 88%.
- The smallest applied update of one late step was 45 times the fingerprint tolerance on the reference workload (62 at ratio
  0.4), and 2.1 times with little noise (1.3).

**Overstated sizes** are a matter of trust, so the operator can now set a sample limit per member. A lower default `max_quota`
would also limit honest large members, and shrink the batch of every cooperative with fewer members.

## What remains

- **Repeated data earns half to all of the pay of new data.** Late scores pay for offsetting other members' noise, which a few
  correct samples do almost as well as 100 GB. No policy above prevents this.
- **Overstating size multiplies pay by 2.8** for a member without a sample limit, and new members have none.
- **Random labels with a correct probe exceed the target** in windows that include the first 100 steps, where they earn 72 to 74%
  and scores are at least 10 times as large as after step 1,000. With little noise they are paid until about step 1,000. No further
  limit on rules was added: the member would earn about as much by repeating its probe as training data, and its agent could
  withhold the same updates without any rule.
- The transformer ran with one seed, and ratio 0.1 for only 2,000 steps.
  Ratios 0.5 and 0.4 also passed at first, and failed in a longer or different run.

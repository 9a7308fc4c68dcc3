# Skills without a task

**Problem.** The rule for which members join, "no updates that raise insurance-risk scoring", was refused unless the model had an insurance-risk task.
A cooperative whose members object to a skill will hardly train a head for it. What they fear is that somebody fits one to the shared encoder.

## The measurement

A probe may have its own labels. Within each label its examples alternate between two roles. In every step, the first half fits a ridge regression from the encoder's output to
one-hot labels, at the parent model. The skill's loss is that head's mean squared error on the second half.

| Decision | Why, and what else was considered |
| --- | --- |
| The roles are stored in the probe's `tasks` column, as -1 and -2. | The digest that a member signs then covers the division, a protected node needs no further input, and the batch format and all earlier digests stay as they are. The parts of a long text share a role, and a repeated example is refused, because the head would be measured on what it has memorized. |
| Squared error | It has a closed form and needs no temperature. Logits from a discriminant analysis would have allowed the float32 margin of softmax, but need a calibration that a small probe cannot supply. |
| The penalty is 3 times the mean squared norm of the centered features. | It does not depend on the features' scale. With MiniLM and 3,000 rows, factors of 0.3, 1 and 3 gave leave-one-out AUCs of 0.845, 0.851 and 0.857. Larger ones were not tried. |
| The head stays fixed within a step. | A head that is fitted again for each update would measure the fear more directly, but doubles each rule's pass, and gained nothing as a direction of projection (below). |
| The head travels with the probe's result. | It is a function of committed state, so it is not recorded, and `entry verify` and the checker fit it again. Fitting it in every scorer and node would double their passes. A protected node compares it with its own in the sampled check: under a head of zeros, every update would pass. |
| The fit and the gradient are each divided among a host's scorers. | With MiniLM, one scorer would need 1.6 s for 256 rows. |
| An output with one state per token is averaged, and any other is flattened. | Every model has an encoder, so only one without a trained parameter there is refused: its rule would be vacuous. |

CPU milliseconds for a probe of 256 rows, on one loaded core of an AMD EPYC (Zen 4). MiniLM's texts have 16 tokens.

| Model | Probe | Its evaluation, once per step | The pass of `max_skill_gain` | That of a total |
| --- | --- | --- | --- | --- |
| Stand-in | Of a task | 58 | 8 | 20 |
| Stand-in | Own labels | 148 | 38 | 33 |
| MiniLM | Of a task | 3,087 | 594 | 1,139 |
| MiniLM | Own labels | 1,612 | 542 | 545 |

The stand-in's passes are eager here, because two more compiled programs would lengthen every process's start for a rare feature. Such a probe therefore counts twice in the
[profile's cost](profile-cost.md), which keeps the largest free profile near the cost of a total on 512 rows. A cooperative without such a skill runs none of this code.

## What to project off

The [projected rule](projection.md) removes an update's part along the probe's gradient. The expectation was that this would also stop a fresh head. **It does not.**

These exploratory runs trained MiniLM on seven emotions of GoEmotions (Demszky et al. 2020), 128 samples per step, without noise or margin, with one seed and a penalty factor of 1 or 3. The skill was whether a comment is negative.
The gain is the decrease of a fresh head's leave-one-out error on 3,000 unseen rows, relative to the run without a rule.

| Projected off | Probe rows | Gain after 60 steps | After 90 | Emotion accuracy after 60 |
| --- | --- | --- | --- | --- |
| Nothing | | 100% | 100% | 67.6% |
| The gradient under a fixed head | 512 | 83% | 93% | 66.8% |
| The same | 4,096 | 79% | | 66.6% |
| The gradient of the leave-one-out error, through the fit | 512 | 84% | 100% | 67.2% |
| The same, in the optimizer's metric | 512 | 89% | 95% | 67.1% |
| The gain on one half, cancelled along the other half's gradient | 768 | 60% | | 63.9% |
| The same with leave-one-out errors | 768 | 63% | | 65.1% |
| The same with a separate third for the fit | 768 | 116% | | 62.4% |
| **All parameters of the encoder** | any | 0% | 0% | 63.1% |

A pretrained encoder already separates the labels almost as well as a linear head can, so a probe's gradient is mostly the noise of its rows: those of two halves had a cosine near 0.3.
Training then learns the skill from its own rows, and the projection only makes it unlearn the probe. In the run with leave-one-out errors, the probe showed a third less gain than unseen rows after 90 steps, so it also understates the leak.
Eight times the rows helped only for the first 30 steps (44%). A direction for each class, or a changing part of the probe, has the same noise and was not tried.
Cancelling along an independent direction avoids the bias in theory, but that cosine crossed zero, and the corrections grew as large as the updates.

So a projected rule on such a skill removes everything that any head could read: the encoder's part of the gradient becomes zero, and the member trains only the trunk.
Only its noise reaches the encoder. That noise is projected off the probe's gradient as usual, but its curvature alone vetoed 24% of the updates with MiniLM:
the second-order gain had a deviation of 0.17 times `|g| |u|² / sqrt(n)` over the encoder's `n` parameters. A margin of 0.5 in that unit lets 99% pass.

## Results

`experiments/skill_without_task.py` trains six protected clinics of 85 samples per step with the default policy. It uses the product's updates, noise, noise floor, projection, verdicts, scores and settlement, but no cluster, shares or discounts. Unlike the product, it does not build a vetoed update again with a larger margin.
Half of the rows are the seven emotions, and the others are three domains of CLINC150 (Larson et al. 2019), the "other tasks". The probe has 256 comments. The fresh head is fitted on 2,048 unseen comments and measured on 2,048 more.
The "correlated head" is the emotion task's own probability of a negative emotion. Each cell has seeds 1, 2 and 3, after 150 steps of MiniLM.

| | Before training | No rule | Three clinics hold it | All hold it | Target |
| --- | --- | --- | --- | --- | --- |
| Holders' updates that pass, % | | | 100, 99.8, 100 | 99.6, 98.9, 100 | |
| Holders' pay, % of the others' | | | 100, 98, 100 | | 60 |
| The same, if the second half of the steps is a month | | | 100, 90, 98 | | 60 |
| Accuracy of the other tasks, % | | 95.9, 95.6, 95.2 | 95.3, 95.0, 95.5 | 95.3, 94.1, 94.8 | Within 2 points |
| Accuracy of the emotion task, % | | 67.0, 65.6, 68.8 | 66.1, 62.9, 67.1 | 62.6, 61.5, 63.3 | |
| Loss of the fresh head | 0.2197, 0.2138, 0.2256 | 0.1936, 0.1879, 0.2021 | 0.1998, 0.1903, 0.2063 | 0.2194, 0.2133, 0.2266 | |
| Its gain, % of that without the rule | | 100 | 76, 91, 82 | 1, 2, -4 | 25, if all hold it |
| Its AUC | 0.860, 0.853, 0.853 | 0.899, 0.891, 0.886 | 0.892, 0.888, 0.881 | 0.862, 0.854, 0.852 | |
| AUC of the correlated head | 0.48, 0.48, 0.52 | 0.896, 0.905, 0.891 | 0.884, 0.911, 0.883 | 0.861, 0.869, 0.853 | |

What the rule does not achieve:

- **The correlated task loses 4.1 to 5.5 points if all members hold the rule**, and up to 2.7 if half do. Its labels determine the skill's, so the encoder cannot learn one without the other. If it counts among the other tasks, the target is missed.
- **The correlated head still becomes a score for the skill**, about as good as a fresh head on the untrained encoder. Only `exclude_task` prevents that.
- Members without the rule still teach the skill.
- **Nobody corrects the encoder's noise if all members hold the rule.** Two clinics of 64 samples, whose noise floor is eight times their batch, paused on convergence at step 870.
  By then the fresh head's AUC had fallen to 0.81, and the other tasks' accuracy to 89.6%. No run without the rule was made at that size, and none of the six clinics went beyond step 150.

### Pay and scores

The pay above is flattering. The settlement ignores differences of up to a third from the median rate, and if half of the members hold the rule, the median lies between the two groups.
Three further runs of 100 steps show the scores too, as a percentage of those of a clinic without the rule:

| Seed | Holders | Score | Pay | Score in the second half | Pay for the second half as a month |
| --- | --- | --- | --- | --- | --- |
| 1 | 3 | 80 | 100 | 69 | 98 |
| 2 | 1 | 83 | 100 | 56 | 96 |
| 3 | 1 | 82 | 100 | 51 | 91 |

A holder's score falls once the heads have learned, so pay in a long run will be lower than this. That was not measured.

### The gradient alone, and an encoder without pretraining

`--design gradient-only` keeps the encoder's part, and projects off the probe's gradient with the margin of a task's skill. With MiniLM and all clinics holding it, the fresh head kept 86% of its gain after 75 steps (seed 1).

The stand-in model shows the opposite trade. Its skill is `insurance-risk`, which shares half of its cue tokens with a trained task. These runs have 300 steps:

| | No rule | Three hold the rule | All hold it | All, gradient only |
| --- | --- | --- | --- | --- |
| Accuracy of the other tasks, % | 96.1, 96.3, 96.8 | 94.1, 95.1, 94.8 | **83.0, 82.6, 82.3** | 95.7, 96.6, 96.7 |
| Gain of the fresh head, % | 100 | 81, 72, 76 | -12, -7, -13 | 12, -20, 4 |
| AUC of the correlated head | 0.97, 0.96, 0.95 | 0.96, 0.95, 0.93 | 0.79, 0.78, 0.74 | 0.87, 0.81, 0.84 |
| Holders' score and pay, % | | 52, 52, 52 and 100, 95, 96 | | |

Here the gradient alone would be better, since a random encoder that nobody trains costs 13 to 15 points. Without the margin and the redrawn noise, however, it let 54% of the gain through in one run.
The product leaves out the encoder for every model, because it cannot tell beforehand whether a probe's gradient is reliable, and a wrong guess would let the skill through unnoticed.
With two holders and no other member, the stand-in paused on convergence at step 2,390.

# Pay with periods

A distant member should earn 90 to 110% of an identical nearby one over any 1,000 steps, and periods should need at most 1.15 times the steps to the
loss target. We expected long periods to underpay. They do, but the larger error came from short periods in the first 32 steps.

## Method

`experiments.period_pay` trains with the product's quotas and schedule. Pay is the net score in percent of the identical nearby members' mean, with one
figure per seed. Noise is the standard deviation among those members. Every measured member supplies 1/400 of the batch. Scores use a subset of 8 and a
draw of 512, which is noisier than the defaults. The text is CLINC150 (Larson et al., 2019), with 33 rows per measured member; it overfits from about step 300.

The narrow model has a batch of 1,600, most of it from members that are eight times as large. *Replayed* figures come from runs without periods:
each step also scored the merged gradients of N identical members, without applying them, which gives the pay of any schedule on that run's models.

## Pay before the bounds

Periods started at 1 and doubled in steps 2, 4, 8 and so on. The mix has 12, 6 and 1% of the batch at periods 2, 4 and 8, as `workloads/internet.toml` does.

| Mix | Steps | Period 2 | Period 4 | Period 8 | Noise |
| --- | --- | --- | --- | --- | --- |
| Narrow, synthetic | 0-1,000 | 96, 98, 104 | 93, 101, 101 | 93, 105, 103 | 12-15 |
| The same, settlement weight | 0-1,000 | 95, 98, 102 | 93, 99, 100 | 94, 103, 102 | 11-14 |
| Narrow, synthetic | 300-1,000 | 86, 115, 112 | 104, 98, 122 | 152, 116, 43 | 37-54 |
| Narrow, text | 0-300 | 109, 103, 99 | 107, 102, 98 | 105, 110, 76 | 16-19 |
| Narrow, text | 0-1,000 | 120, 106 | 118, 105 | 114, 100 | 35-43 |
| Default model, 400 identical members | 0-100 | **59** | **38** | **47** | |

| One member each, narrow | Steps | Period 16 | Period 32 | Period 64 | Period 128 | Noise |
| --- | --- | --- | --- | --- | --- | --- |
| Synthetic | 0-1,000 | 96, 121, 99 | 82, 115, 90 | 100, 90, 83 | 102, 102, 104 | 10-14 |
| Synthetic | 300-1,300 | -25, 118, 69 | 82, 131, -17 | 132, 149, 47 | -12, 85, -10 | 38-46 |
| Text | 0-1,000 | 105 | 48 | 26 | 17 | 20 |

The first row looks right because two errors cancel. A visit supplies its period's samples in advance, when they are worth more, and a large visit earns less per sample.

## Causes

**A few early steps hold most of the credit.** With the reference workload's model, rules and noise, steps 0 to 31 had 85 to 90% of the credit of steps 0 to 99,
and one step had 13 to 47%: it undoes an overshoot. The narrow model has no such steps, and hid this.

| Replayed, steps 0-100, three seeds | Period 2 | Period 4 | Periods 8 to 128 | Waits by step 1,024 at period 64 |
| --- | --- | --- | --- | --- |
| No bound | 88-136 | 49-170 | 29-83 | 22 |
| Period 1 before step 32 | 99-101 | 97-102 | 95-119 | |
| Period 1 before step 64 | 100 | 100 | 96-101 | 79 |
| At most an eighth of the steps so far | 94-99 | 92-101 | 91-100 | |
| At most a sixteenth of the steps so far | 99-101 | 99-101 | 99-101 | 112 |

Under a bound, periods stay short in these steps; that is its effect. A linear warm-up of the learning rate over 48 steps only moved the overshoot: pay was 40 to 98% (one seed).

**A large visit earns less per sample.** The loss is curved, and the clipping bound grows with the square root of a visit's size while a shared gradient grows linearly.

| Replayed pay per sample; share of the batch | 1% | 2% | 4% | 8% | 16% | 32% |
| --- | --- | --- | --- | --- | --- | --- |
| Reference workload, steps 0-100, three seeds | 82-91 | 70-81 | 58-68 | 45-54 | 34-40 | 23-26 |
| The same with each part clipped alone, which leaves the curvature | 96-97 | 92-93 | 83-86 | 70-75 | 52-58 | 35-41 |
| Narrow, synthetic, steps 0-1,300 | 99 | 97 | 92 | 85 | 74 | 58 |
| The same, steps 500-900, when nothing is clipped | 97 | 97 | 95 | 91 | 80 | 62 |
| Narrow, text, steps 0-500 | 102 | 101 | 98 | 93 | 82 | 66 |

Removing the clipping made the scores negative. On the text, a member's own visit at periods 32 to 128 also repeats its 33 rows 4 to 16 times, which probably explains its still lower pay.

**Few visits are few samples.** In steps 256 to 1,280 of one run, the choice of the due steps alone gave a standard deviation of 4, 8, 15, 23, 35, 45 and 78% at periods 2 to 128.

## Choice

`max_period_share` bounds a period by a sixteenth of the steps so far, and its added samples by a sixteenth of the batch. One member of 400 then has a period of at most 16.
The cost is speed: at a round trip of 0.9 s and steps of 0.1 s, the others keep about 65% of their rate by calculation, against a target of 85%. No bound meets both targets.
Scoring one visit as several small updates would, but it changes the entry format and was not built.

| With the bounds, narrow | Steps | Net score | Settlement weight | Noise | Steps to the loss target |
| --- | --- | --- | --- | --- | --- |
| 10% at period 4, synthetic | 0-300 | 99, 95 | 98, 95 | 14-15 | 122, 117 |
| 10% at period 4, text | 0-300 | 104, 107 | 104, 106 | 17-19 | 147, 130 |
| Four members at period 16, synthetic | 0-1,000 | 100 | 101 | 16 | 132 |
| Four members at period 16, text | 0-300 | 103, 91 | 103, 93 | 14-20 | 151, 135 |

The loss target is 0.25 for synthetic data and 1.0 for text. Without periods, seed 1 needed 124 and 145 steps; with the unbounded mix, 121 and 152.

## Looser bounds, which lost

The bound is expensive in a cooperative's first minute: one member at 0.3, 0.55 and 0.9 s leaves the others 68, 41 and 19% of their rate.
We therefore tried two looser ones on clusters of 400 identical members. Figures cover steps 0 to 1,000.

| Bound | Commit | Distant members | Net score | Settlement weight |
| --- | --- | --- | --- | --- |
| A sixteenth of the steps and of the batch (kept) | | 40 at period 4 | 102, 102, 99 | |
| Period 1 before step 32, then an eighth of the batch | d78d525 | 8 at period 32 | 105, 104, **133** | 105, 102, **124** |
| An eighth of the steps and of the batch | a1dabac | 20 at period 4 | **125, 84** | **117, 90** |
| | | 4 at period 32 | **123, 80** | **116, 86** |

The last two runs had only 8 cores, and were invalid because some nearby members had periods too. Steps 0 to 31 hold 90 to 93% of the credit, and the
133% came from one spike in step 32. A replay of three runs had predicted 97 to 104% for an eighth, so three seeds are too few to find such spikes.
The same replay gives 96 to 105% for period 1 before step 32 and a quarter of the steps afterward, with 68 waits instead of 112. It was not run on a cluster.

From step 128 on, members of period 32 had net scores of 114 to 213%, and settlement weights of 103 to 112%. We had expected less than 100.
The likely cause is that a large visit is clipped less often.

## Later windows

Three runs of `128-small-members.toml` had 12 members at period 4 and four at period 16, within the bounds. Cells are mean settlement weights, with each window as one month.

| Steps | Period 4 | Period 16 | Noise |
| --- | --- | --- | --- |
| 0-1,000 | 98, 103, 99 | 95, **88**, 103 | 10-11 |
| 128-1,128 | 98, 91, 108 | 96, 90, 106 | 13-17 |
| 300-1,300 | 101, 94, **87** | **124, 82**, 100 | 27-34 |

Each figure is within 2.4 standard errors of 100, and the misses lie on both sides.

## Under the smoothed rule

Settlements now compare scores within a step, and tolerate a third of the median rate. We expected that to remove the need for both bounds. Runs had 400 identical members of the default model,
with 20 at period 2, six at 4, two at 16, and one each at 32, 64 and 128. Cells are settlement weights in steps 0 to 256, for three seeds.

| Bound on early periods | 2 and 4 | 16 | 32 | 64 | 128 | Steps to the loss target |
| --- | --- | --- | --- | --- | --- | --- |
| None | 100 | 90, 100, 90 | 100, 100, **66** | **81**, 100, **68** | 100, 100, **71** | 45, 53, 58 |
| Above 4, half of the steps so far (kept) | 100 | 100 | 100 | 100 | 100 | 48, 48, 58 |
| No periods | | | | | | 50, 52, 58 |

Large visits in steps 8 and 16 caused the loss. In steps 128 to 256 alone, the kept bound gave 99 to 108%, and 115% for one member at period 64. A visit with a third of the batch is paid in full, so that is the default `max_period_share` now.
Net scores were only 49 to 109%, so the `monthly` rule keeps both bounds of a sixteenth.

## One step with a third of all credit

The next runs had `400-identical-members.toml`, with one member each at periods 16, 64 and 128, two at 32, and four each at 2 and 4. In each run, one of steps 9 to 16 held 19 to 64% of all credit,
and each of steps 32, 48, 64 and 96 at most 0.3%. Such a step clips every update, so a visit of period 4 scored about 70% per sample, and one of period 8 only 49%.
The settlement counts that shortfall for the whole period. It matters only if the member is due in that step, which three seeds had missed.

| Bound on periods | Disclosure | 2 | 4 | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Half of the steps so far until step 32, so 8 in step 16 | Protected, seed 1 | 100 | 88 | **0** | **0** | **0** | **0** |
| 4 until step 32, then the steps so far | Protected, seed 1 | 100 | **85** | **72** | **86** | **83** | 98 |
| The same | Protected, seeds 2 and 3; consenting, seeds 1 to 3 | 100 | 100 | 100 | 100 | 100 | 100 |
| 2 until step 32, then the steps so far | Protected, seeds 1 to 3, steps 0 to 128 | 99-100 | 100 | 100 | 100 | 96-100 | 100 |

Cells are settlement weights, in steps 0 to 256 unless stated. The loss target took 48 to 64 steps. In the last row, the largest steps were 11, 10 and 12, with 39, 61 and 37% of all credit.
The bound of 4 met the target as a mean of three seeds, at 91 to 100%. We first chose 2 all the same, because its cost is a few seconds once, and the other's is a part of a member's first month.

A dominant step after step 32 would still underpay, and real encoders were not measured. A norm limit in proportion to the period would help, but a protected update's limit follows from its noise.

## Differences as a ratio

The cause was in the settlement. It added a member's difference from its own steps to the month's mean rate, so a shortfall of 30% in a step with eight times the usual scores counted as 240%.
Each member now has one more sum, the mean absolute score of its steps, and its differences shrink by the factor by which that exceeds the month's.
They never grow, because a joiner's late, small scores are mostly noise. The sum uses absolute scores, since the signed mean is near 0 after convergence.

The same cooperative, all protected, in steps 0 to 128. Cells are the lowest settlement weight among periods 2 to 128, for seeds 1 to 6.

| Bound before step 32 | Lowest weight | Before the change |
| --- | --- | --- |
| 4 (kept) | 100, 100, 100, 100, 100, 91 | 72 in seed 1 |
| 8 | **76**, 100, 100, 100, 100, **76** | 0 in seed 1 |
| 16, which is no bound | **75**, 100, 100, 100, 100, 92 | |

We had expected the ratio to make the bound unnecessary. But a visit of period 8 scores half as much per sample in a step that clips every update, which is beyond the tolerance of a third.
So a dominant step after step 32 could still cost a member with a long period about a quarter. No run had such a step.

The change left the other members' pay as it was. These are percentages per sample on three new seeds, with half of 48 members protected and the command of [the rule's own entry](continuous-settlement.md#pay).

| Member | Learning, CLINC150 | Learning, synthetic | Converged, CLINC150 | Converged, synthetic |
| --- | --- | --- | --- | --- |
| Random or flipped labels | 12-15 | 0-8 | 1 | 0 |
| Joiner | 100 | 100 | 98-104 | 99-100 |
| Hard, rare or more rows | 100-110 | 100-115 | 98-104 | 99-100 |
| 61 repeated rows | 26-100 | 10-114 | 15-36 | 1-5 |

## The first minute with one distant member

The target is 85% of the reference rate in the first minute, with one member at 0.9 s. Each wait costs about 0.8 s, so at 8 steps/s it allows 11 waits after the five steps of warm-up.
Giving a clearly distant member its period after three visits instead of eight saved three of them.

| Bound before step 32 | Waits in the first minute | Straggler model, of 8.07 steps/s |
| --- | --- | --- |
| Half of the steps so far, also later; periods after eight visits | 15 | |
| 4 (kept) | 11 | 6.58, 6.62, each with a hedge of one such visit |
| 2 | 17 | 6.12, 6.12 |

In this model, the bound of 2 leaves 76% and that of 4 leaves 82%. Both leave 95% from step 128 on. Period 16 from step 0 would leave 89%, but underpays.

## One budget

An offline model had the links of `protected-internet.toml`, 16-bit shares, a model sent ahead, and 150 ms of fixed work per step. Cells are means of eight seeds.

| Rule | Step, ms | Members at period 1, 2 and more |
| --- | --- | --- |
| No periods | 483 | 400 |
| Each member's wait per step is at most one allowance, which grows until the periods fit the batch | 366 | 306, 66, 28 |
| Each level's longest wait minimizes the mean step for a price per sample (kept) | 343 | 271, 114, 15 |

An exhaustive search of three thresholds was 1 to 5 ms better than the last row. The budget is a sixteenth of a step, because a seventh gave almost no periods to steps of 450 ms.

On a cluster, the first rule at first gave almost nobody a period. A protected node that vetoes its update uploads nothing, so the least of eight round trips was the bare latency of every member with a rule:
61 ms instead of 184 for one of them. Such a member's distance is now the least of its last three uploads.

## Still open

- The bound of 90 to 110% is shown only for windows that start at step 0. After convergence, identical nearby members differ by more than that.
- Short periods may overpay while most updates are clipped. With the default model and the mix from step 64 on, net scores in steps 64 to 600 were 118 to 122%,
  and settlement weights 101 to 114% (one seed, noise 36).
- The steps after a model change were not measured.

## A wrong turn

The trainer first recorded no trunk norm for a distant member, which was then discounted by up to 60% after convergence. A worker runs the trunk in local visits too,
so distance does not cause this on a cluster. Visits with unlabelled text do lack that norm; they are [not discounted](masked-tokens.md#random-words) for it.

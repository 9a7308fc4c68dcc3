# Pay limits

**Partly superseded** by the [label test](label-test.md) and the [continuous settlement](continuous-settlement.md). The quotas, the other discounts and the rate limit remain.

## Problem

Scores were exact, but paid for the wrong things. With 100 members and a narrow stand-in, in steps 1,000 to 1,500, 61 repeated rows
earned 99% of a clean member's pay, an overstated size 344% and the negated previous step 2,204%. The crafted updates held accuracy at 92.4% instead of 96.5%.

All runs use `experiments.pay`, and crafted updates are applied. Figures are percent of a clean member's pay, on seed 1 unless stated.
[The manual](#what-strategies-earn) has the figures under the smoothed rule.

## Shape

- **History changes a discount, never a quota.** Quotas remain a function of the control state, every member is visited in every step,
  and a discounted member is measured at the full rate, so it recovers quickly. The minimum quota alone would also leave it 20%.
- **The bound for unknown strategies is in the settlement.** A limit computed from scores acts at least 50 steps late. The rate limit has no lag, and leaves useful updates whole.

## Strategies under the monthly rule

This table settles each step range alone, under the monthly rule. Ranges cover three seeds; the other columns have one.
About 30 members follow strategies in each run, and an eighth of the background members have noisy labels. Synthetic runs
with 100 members use a narrower model. The text is CLINC150 (Larson et al., 2019), divided among 60 members with 221 rows each.

| Member | Synthetic, steps 0-500 | 1,000-1,500 | 1,000-1,500 without limits | 400 members, 0-500 | 500-1,000 | Text, 0-300 |
| --- | --- | --- | --- | --- | --- | --- |
| Random or flipped labels, also with `max_skill_loss` | 0-5 | 0 | 0 | 0-22 | 0 | 1-5 |
| 19 rows, repeated | 5 | 1 | 123 | 17 | 1 | 14-15 |
| 61 rows, repeated | 8-9 | 1 | 99 | 34 | 3 | 32-37 |
| 997 rows, repeated | 63-67 | 12-15 | 111 | 102 | 68 | |
| Two members with one dataset, together | 86-95 | 114-145 | 220 | 101 | 91 | 101-105 |
| The same, hidden by their nodes | 179-200 | 153-289 | 177 | 209 | 189 | 125-132 |
| Overstated size | 90-109 | 47-113 | 344 | 76 | 96 | 78-91 |
| Validation texts | 83-97 | 16-21 | 125 | 91 | 55 | 21-24 |
| Scaled, negated or crafted gradients of 1,000 times the norm | 0-6 | 0-1 | 0-2,490 | 0-5 | 0-1 | 0-6 |
| The previous step negated, just below the norm limit | 113-121 | 113-145 | 146 | 113 | 86 | 113-118 |
| Honest hard data | 113-121 | 59-145 | 146 | 113 | 107 | 94-99 |
| Honest late joiner, from its first step | | 77-128 | 105 | | 95 | 76-101 |
| Standard deviation among clean members | 7-9 | 25-40 | 17 | 8 | 5 | 6-15 |
| Held-out accuracy | | 96.5-96.8 | 92.4 | | | |

Without dishonest members, the limits change final accuracy by -0.2 to +0.4 points, and the only holders of a task earn 116 to 136%
(72 to 90% on the text, where they earn 69 to 85% without limits).

## Ablation

Steps 0 to 500. Each row removes one mechanism.

| Without | What changes | With all | Without it |
| --- | --- | --- | --- |
| Label agreement | Random labels with `max_skill_loss`; flipped ones | 5; 0 | 22; 14 |
| Novelty | 61 repeated rows | 8 | 111 |
| Norm limit | Negated step at 1,000 times the norm; accuracy | 5; 94.6% | 116; 92.0% |
| Rate limit (the same scores) | Negated step at 1.4 times the norm | 113 | 398 |
| All, including the quota rules | Overstated size; identical datasets together | 90; 86 | 311; 175 |
| Discount for negative scores | Nothing | | |

## What failed

- **A limit on the whole update's norm.** Early on it did nothing, because honest updates are also at the clipping norm. Later it hit honest members:
  the only holders of a task lost 39% of their updates and the model 0.5 points, and on text, where the others have memorized their rows, a late joiner lost 55%
  (71% with inverse-variance weights). A node cannot scale the trunk's gradient, and hard data enlarges both parts, so the limit is now on their ratio.
  None of those members is discounted under it.
- **Expecting norms to expose random labels.** They still earned 17% on text, and 34% with a rule. Label agreement was added for this.
- **A discount for negative scores** (last in commit 05b29f5). At 0.5 times the median score magnitude it stopped a harmful crafted gradient and gained 0.1 to 0.5 points,
  before the norm ratio existed. But harm of that size is also what 40% label noise does, and most of an honest member's late score is for offsetting that noise.
  With that noise suppressed, the limits lowered the loss from 0.137 to 0.091 at the same accuracy, and raised the coefficient of variation of clean members' late scores from 0.10 to 2.8.
  At 3 times the magnitude it hardly touched any strategy that was not already discounted, and still raised the standard deviation of late clean pay from 14-29 to 26-45. It was removed.
- **A rate limit per applied sample** left a clean holder of `max_skill_loss` 75 to 79. Counting its vetoed samples gives 86 to 111.
- **A rate limit that ignores discounts.** On overfitted text, where half of the clean members have a negative net score, random labels at a 99% discount still earned 421.
- **A novelty tolerance of 85%** gave hidden copies of text 148 together; 95% gives 131.

## Costs and misses

- Honest hard data earned 124 to 148 early, and now 117 to 126. On text it fell from 138-151 to 92-102: that member picks the harder of two rows, so it also repeats rows sooner.
  In 500 late steps it got less than 100 in three of six runs, since the rate limit removes its lucky windows only.
- Late pay is noisier, because random labels no longer supply an error that everybody is paid to offset: a standard deviation of 14 to 29 instead of 8 to 16 over 500 steps.
- Accuracy without dishonest members, with and without limits: 96.38, 96.32, 96.77 against 96.42, 96.47, 96.72 (narrow model); 97.42 against 97.62 (full model, 100 members);
  84.88, 85.15, 84.79 against 84.58, 84.94, 84.39 (text). At step 100 on text it is 0.3 to 0.8 points lower.
- At 400 members only an eighth of the samples is inspected, and the first steps, which pay most, pass before a discount sets in. Random labels with a rule earn 22 in steps 0 to 500.
- Text is memorized after 300 steps. From then on the mean clean score is near zero under any rules, and ratios to it mean little.

## The design in release 0.5.0

### What strategies earn

The table gives pay per sample in percent of an honest founder's, as the range of [twelve runs](label-test.md#pay) of `experiments/pay.py` without a cluster, with 52 members and months of 300 steps.
Half of them used CLINC150 (Larson et al., 2019), and half synthetic data that is too large to memorize. Another run can exceed these ranges.

| Member | Consenting: first month | Third month | Protected: first month | Third month |
| --- | --- | --- | --- | --- |
| Random or flipped labels | 3 to 15 | 2 to 4 | 0 to 9 | 1 to 3 |
| Random labels, admitted in the third month | | 3 to 4 | | 3 |
| Hard rows | 108 to 119 | 102 to 107 | 101 to 120 | 96 to 107 |
| Three times the rows | 100 | 99 to 100 | 100 | 96 to 100 |
| A task that few others have | 96 to 100 | 99 to 105 | 97 to 100 | 98 to 109 |
| The best of five crafted updates | 120 | 115 to 121 | 120 | 97 to 120 |

[Other runs](continuous-settlement.md#pay) cover new members, training alone and exact repeats. A protected member's exact repeats earn in full in a first month, and less once the model has memorized them.

### Where honest members earn less

- **Very few labels.** Members with 2 of the 150 intents earned 5% in a first month, because their updates raised the loss of the other labels.
- **Labels that no other member has.** In one of twelve runs, a new member with only such labels was briefly discounted by up to 28%, until the model had learned them.
- **Very similar rows.** With MiniLM, filled-in forms and text from only three intents were discounted as repeats.
- **False matches.** In one of [five runs](measurement-details.md#release-040) with 400 members, 50 honest members were briefly discounted as copies in the first 60 steps, by at most 16%.
- **Rounding.** A quota is a whole number. Two members whose sizes differ only a little can have quotas of 2 and 3.
- **A minority with more useful data.** If most samples are unlabelled, a labelled sample earns at most 120% of an unlabelled one, however much more it helps.

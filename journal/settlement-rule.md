# The settlement rule

**Superseded** by the [continuous settlement](continuous-settlement.md). Stored settlements of versions 1 and 2 still use its formula, and the adjustments remain.

## The problem

Release 0.2.0 divides a month's revenue by that month's net scores. A converged model's scores are noise, and an overfitted
model's are mostly negative. With MiniLM, two members with equivalent data received 849 and 0 EUR. A paused month's revenue was
unallocated, although the members' model earned it. Most months of a real cooperative are of these kinds.

## Method

`experiments.pay` trained the reduced model on CLINC150 with 60 members, of which a quarter of the background had a rule, for seeds
1 to 3. Five members joined at step 900. A month has 300 steps: the held-out loss falls in the first, reaches its minimum at step 400,
rises in the third, and falls again with the joiners' new task. Every rule was evaluated on the same entries, because settlement does not
affect training. Figures are means over the seeds, in percent of a clean member's pay.

## Options

| Rule | Standard deviation among clean members, months 1 to 5 | Joiner with like data, months 4 and 5 | Labels useless from month 2, in months 2 to 4 |
| --- | --- | --- | --- |
| Monthly net scores | 22, 82, 254, 81, 69 | 51, 82 | 20, 40, 2 |
| Scale of at least 5 median deviations; months weighted 4, 2, 1 | 22, 21, 18, 16, 16 | 74, 84 | 36, 16, 3 |
| The same, with months weighted equally | 22, 21, 19, 17, 15 | 73, 80 | 48, 32, 5 |
| Scale of at least 8 deviations | 15, 13, 12, 11, 11 | 79, 87 | 36, 16, 3 |
| **Scale of 5, and a tolerance of 1 deviation** | 12, 12, 9, 7, 8 | 80, 89 | 39, 17, 2 |
| Scale of 5, and a tolerance of 2 | 6, 6, 3, 2, 3 | 86, 89 | 38, 17, 2 |

We expected the first month to need no change, but its standard deviation was 22%: with 221 rows each, members differ by their draw.
A scale of 8 fixes that, but the median rate of that month was only 5 to 6 deviations, so a member that scores zero would keep about 30%. A
tolerance removes as much noise and still pays nothing for a score of zero. A tolerance of 2 was steadier still, but on synthetic data it left
no difference at all among clean members, and raised noisy labels from 34 to 42% in the first month, against 38% with a tolerance of 1.

Allowing values above 1 only while the median rate is clearly positive lowered crafted gradients from 124 to 116% in the second month, and
the standard deviation by one point. It was not worth another term.

An earlier prototype smoothed each rate exponentially and multiplied it by the month's own samples. We did not build it. A month of five steps
would decide who is paid in all paused months after it, and a distant member that was not due would get nothing. Its state would also chain
each settlement to the previous one. A window of three months needs four replica states, in any order of settlement. Dividing by
the member's own enrolled steps is what pays a joiner in full.

## What conflicts

Once scores are noise, no rule can both pay equal members equally and detect useless data by its score. We chose the honest members. In
the table, useless data loses its pay through the [discounts](pay-limits.md), not through its score. Data that they miss is paid nearly in full
after convergence: perturbed repeats earn 88 to 108% in the overfitted month, and forged activations 98 to 101% on synthetic data, where the monthly rule paid
them 87 to 114%. The operator's adjustments exist for that.

Honest hard data on the text seemed to earn 75 to 96%, and we blamed the tolerance. The experiment was at fault. That member sent the harder row of each pair, but formed the pairs from its own 221 rows,
so each pass had every chosen row twice, and its discount of 20 to 25% was correct. With twice as many rows to choose from, it has no discount and earns 99 to 120%. The old strategy is now `hard-repeated`.
A second bias cost every strategy up to 9 points: equal sizes are rounded to quotas of 10 or 11 by index, and the clean members come first. The experiment now lowers the batch size until they are equal.
No rule changed. The original of a copied dataset has no discount in any of 12 cases, so its lowest pay, 90%, comes from its scores.

A member that joins in the middle of a learning month is compared with the others' whole month, whose early steps pay most, as under the monthly
rule. Splitting a month at every admission would correct that, but needs a replica state per admission.

### Two kinds of member

With the stand-in, a labelled sample scores about 15 times as much as an unlabelled one. We settled three runs of 300 steps with fewer and fewer of their labelled members:

| Unlabelled share of the samples | 34% | 43% | 49% | 52% | 56 and 65% |
| --- | --- | --- | --- | --- | --- |
| Pay per unlabelled sample, in percent of a labelled one's | 3-22 | 40-52 | 97-99 | 83-93 | 83 |

Near one half, the median deviation is the gap between the kinds, so the rule takes the gap for noise. Beyond that, the median member has unlabelled text, and the rate limit caps
the others at 120% of it. A better estimate of the noise would therefore change only the middle columns. Paying the gap on the right needs a rate limit of about 1,500%, and crafted
gradients earn whatever that limit allows. We kept the limit.

## Adjustments and the breakdown

A control event would put an adjustment into the hash chain, but only when training resumes, and could not be atomic with the settlement.
Adjustments are therefore a list in etcd that the settlement embeds. For the same reason the settlement rule follows the calendar month of
its adoption, not the step that pins it.

A breakdown could come from counters per member and cause in every ledger state. That costs each step on each replica, and earlier
months would lack them. Reading at most 10,000 of the member's entries per month needs no stored format, at the price of an estimate.

## The formula of versions 1 and 2

[Version 3](continuous-settlement.md) replaced this rule, which still reproduces the settlements of releases 0.3.0 and 0.4.0. `applied` and `vetoed` are unweighted, `rate` is `(credit - penalty) / applied`,
and a median is the value of the member at which the sorted members' `applied` reaches half of the total. The latest three months with an applied update count, and earlier ones until they hold a twentieth of all applied samples.

```text
tolerance = median(|rate - median(rate)|), without the median member; 0 if there is no other
value     = min(floor(value as in version 3, with noise = 0 and before novelty), floor(max_rate_percent / 100 * (applied + vetoed)))
weight    = ceil(steps_1 * (4 * value_1 + 2 * value_2 + value_3) / (4 * steps_1 + 2 * steps_2 + steps_3))
```

Index 1 is the latest counted month, and 3 stands for all before the second. `steps` counts the member's entries in steps that applied any update, and in version 1 all its entries.

# A settlement that is continuous in its steps

[Version 4](settlement-rule-4.md) has replaced this rule, and builds on its definitions.

## The problem

Under version 2 of the smoothed rule, one step could change any amount by any amount. One step after a failover took a departed member from 20% to nothing,
a member that trained alone took up to 4.6 times its share, and an honest joiner earned 14 to 120% of a founder's pay per sample. Two releases answered with rules on who may cause a step, and each had new gaps.
Version 3 makes the steps harmless instead. [Settlement formulas](#the-formulas-of-version-3) defines it.

Version 2 had five jumps: a month with one step took the largest multiplier, that step decided who counted as a member, a month entered the twentieth whole,
one sample could move a median to the next member, and a member's rate was compared with steps that it had no part in.

[A later fix](bugs/pay-varied-by-chance.md) widened the tolerance, and has newer figures for noise, pay and time.

## Options

We tuned on six runs of a prototype's training loop (seeds 11 to 13, CLINC150 and unlimited synthetic rows, about 60 members), whose entries were settled by the product's code.

**The weight of a step**, for a participation `p`. These figures are calculated for equal members, with 300 shared steps followed by 600 steps of one member alone.

| Weight | Its total pay with 60, 6 and 3 members | Pay of one of three members that misses half of the steps |
| --- | --- | --- |
| 1 (version 2, before the scores) | 290, 225, 180% | 50% |
| `p` (the prototype) | 103, 126, 136% | 60% |
| `p^2` | 100, 105, 114% | 69% |
| **`min(1, (3p/2)^2)`** | 100, 110, 129% | 50% |

With `p` or `p^2`, every absence lowers the others' pay per sample, and the absent member earns more than the rate limit for the samples that it did supply. The chosen weight leaves ordinary vetoes and absences alone.
It keeps the lone member within 115% from six members on, also if its steps begin a new month. With fewer, one member is too large a part of the batch.

**Same steps.** The prototype weighted the samples but not the differences of the scores, which inflates those by `1/p`. Both are weighted now. By itself, comparing within steps moved synthetic joiners from 39% (14 to 62) to 96% (81 to 104).
Our first version divided each step's terms by 1,000, and the rounding moved amounts by 0.03% with scores of 1,000 units. The sums now keep the thousandths, and wrap around.

**Enrollment** is measured in average quotas, not in steps. Otherwise founders' small early quotas dilute their pay once quotas grow, and a joiner earns more for the same samples.

**The counted months.** A recursion in which each month displaces as much older training as it adds is simpler to state, but needs the state of every month end. The multipliers 3, 2 and 1, interpolated by the months' sizes, stop after three full months.
A full month has a tenth of all samples instead of a twentieth, which by calculation halves the steepest slope at least. The paid period cannot be relative: after a million steps, a joiner that causes 200 more would never be paid. It is 100 full steps, half of the shortest resumption.

**Medians** became means over a fifth of the votes. A large member sets the median, so its deviation must not set the tolerance. We first removed the votes that form the median, but those jump when two rates swap order:
one step moved 11% of the revenue. Now a member's votes on the tolerance are limited to a quarter of the others'.

**Noise.** The property test found that two of three rates can coincide by chance after convergence. The tolerance was then near 0, and the third member earned nothing. So the tolerance is at least a multiple of the rates' mean absolute error:

| Multiple | Standard deviation of honest pay in a learning month, CLINC150 and synthetic | Lowest joiner | Random labels on CLINC150 |
| --- | --- | --- | --- |
| None | 11, 9% | 64% | 14% |
| 1.8 | 10, 5% | 66% | 14% |
| 2.5 | 6, 2% | 76% | 19% |

We chose 2, to keep a margin below 20% for random labels. The error excludes the member's net excess, or one crafted member would widen everyone's tolerance by moving the steps' means.
The tolerance is also at least a fifth of the median rate, which raised rare tasks in a first month from 97 and 89% to 100 and 94% (CLINC150 and synthetic), and random labels by at most 2 points.
A joiner to a converged model had four times the founders' noise, and one earned 8% after a few bad steps. So the ignored part of a negative rate follows the member's own noise too.

**Memorized rows.** The prototype cut pay below a quarter of the median squared norm. But joiners and members with five times the rows have five times the founders' norm on CLINC150, so as a majority they would cut honest founders by up to half.
The reference is now the votes from 10 to 30%, and the factor is quadratic below a fifth of it. Exact repeats went from 16 and 24% to 8 and 15% in a converged month. The price is that a repeater with more than about a fifth of the samples is its own reference.
A step's ratios first used the lower median and a limit of 10. One step of a repeater and one other member then moved 6% of the revenue, so they use the upper median and a limit of 5.

## Continuity

`tests/accounting/test_continuity.py` changes random histories by one or five steps. These are the largest changes of a share in percent of the revenue per step,
over 3,000 histories that were not used for tuning, before the last change to the ignored negative rates. Version 2 ran on 500 other histories.

| Change | 99th percentile | Maximum | Version 2: 99th percentile, maximum |
| --- | --- | --- | --- |
| Steps are added to any month | 0.5 | 1.5 | 34, 83 |
| A paused month gets steps | 0.5 | 1.9 | 83, 97 |
| Steps are removed | 0.5 | 2.0 | 7, 44 |
| A month's end moves | 0.5 | 2.7 | 14, 61 |
| A restore loses the last steps | 0.6 | 6.0 | 26, 76 |

An earlier batch had one history with 25%: its only member in the paid period had memorized rows and a seventeenth of the samples, so one step of the other member outweighed it. That remains possible.

## Pay

`experiments.pay late hard rare large repeated-61 random --member-count 48 --reduced-model --mixed --validation-draw-size 256 --subset-size 4`, with four joiners and two each of the large and repeating members.
A learning month has steps 0 to 300 and `--join-step 100`, on six seeds. A converged month has steps 900 to 1,200 and `--join-step 900`, on three. `--alone-step` then added 600 steps.
Three of the seeds informed the tolerance's minimum. Figures are percent of a clean founder's pay per sample, for consenting and protected members, with the lowest run in parentheses.

| Member | Learning, CLINC150 | Learning, synthetic | Converged, CLINC150 | Converged, synthetic |
| --- | --- | --- | --- | --- |
| Joiner | 100, 100 (95) | 99, 100 (97) | 99, 102 (97) | 99, 97 (93) |
| Hard rows | 108, 114 (100) | 117, 118 (103) | 98, 101 (97) | 100, 112 (96) |
| Rare task | 100, 100 (99) | 95, 97 (83) | 103, 108 (97) | 108, 110 (99) |
| Three times the rows | 100, 100 (99) | 100, 100 (99) | 95, 97 (94) | 97, 97 (97) |
| 61 repeated rows | 28, 103 | 12, 103 | 22, 20 | 1, 2 |
| Alone, total pay | 100, 100 | 100, 100 | 100, 100 | 100, 100 |

With the default model, consenting members with a rare task earned 87 to 97% in a learning month on CLINC150, because their scores are lower.

On a cluster of 24 members, half of them protected, eight joined at step 117 of 415. Under an earlier tolerance, the consenting joiners earned 105% per applied sample and the protected ones 96%.
Members whose skill rules vetoed two thirds of their updates earned 68 to 103% per applied sample, against 92 to 99% under version 2, probably because the updates that pass score less than the others of their steps.

With 70 shared steps and a draw of 16 samples, chance alone put one of ten equal members 27% below the others. Its scores have heavy tails, which the mean absolute error understates.

## Storage and time

Each ledger state has seven integers per member and three in all, so a settlement reads one state per month end, whatever the number of steps. A stored settlement has no new field.
Snapshots of earlier releases lack the sums. Rewriting them would make an upgrade's downtime grow with the ledger, so the first request reads those steps. A long first month can count for years, so the result goes into etcd, once per such month.

Each such state replays up to 255 records, and that dominates. With 40 members and 1,000,000 steps, a preview took 0.4 to 0.7 s for one counted month, 1.7 to 3.4 s for three and 3.1 s for twelve.
With 400 members it took 2.5 s or more for one, and 5.5 to 8.1 s for twelve. All processes shared two cores of a saturated machine, and the replicas had just started, so these are upper bounds.
The arithmetic alone takes 0.07 s for three months of 400 members. Keeping the states of month ends on the replicas would remove the replays, and is not built.

A treasurer may not read update norms, so its export states their sums at each month end, and its audit lists them as unverified.

## The design in release 0.5.0

### The formulas of version 3

```text
score = round(1e9 * (validation_loss(weights) - validation_loss(weights + update)))
```

`weights` is the model at the start of the step, and `update` is that member's update alone, exactly as applied. A score is limited to 1e12 in either direction.
By default it is an [unbiased estimate](../docs/pay.md#scores) of the formula, and a protected member's score is [another estimate](protected-contributions.md#scores-and-pay-limits).

### Amounts

"Cents" are the minor units of the cooperative's currency: 100 per USD, 1 per JPY, 1,000 per KWD. Revenue may be up to 10^30 cents.

1. The month's settlement rule gives each member a weight. The operator's last [adjustment](../docs/treasurer.md#discount-or-exclude-a-member) of the member changes it to `weight * (100 - discount_percent) // 100`.
2. Each member receives `revenue_cents * weight // total_weight`.
3. The remaining cents go one each to the members with the largest remainders. Ties go to the lower `member_id`, in ASCII order.
4. If no weight is positive, the whole revenue is recorded as `unallocated_cents`, for the cooperative to decide on.

In both rules, `n` is an entry's number of samples without the excluded ones, and `paid` is `n * (1000 - discount + norm_discount)`.
`max_rate_percent` comes from the [pay rules](../docs/pay.md#discounts) of the last step before the month's end, and the settlement's `excess_scores` lists the weight that this limit removed.

### Steps

```text
w             = min(1000, ceil(1000 * (3/2 * sum of applied n / batch_size)^2))
average_quota = 1000 * batch_size // number of entries whose reason is not no_data
excess        = w * score - w * paid * (sum of scores) // (sum of applied paid)
norm_ratio    = min(5000, floor(1000 * square / upper median of the applied entries' square))
```

`square` is `update_norm^2 / n`. It and `norm_ratio` are computed in float64, and `norm_ratio` is 1000 if the median is 0.
A month's `W` is the sum of its `w`, and its `Q` is the sum of `w * average_quota`. Each member has these sums over the month:

| Sum | Term | Over the member's |
| --- | --- | --- |
| `enrollment` | `w * average_quota` | entries |
| `applied_W` | `w` | applied entries |
| `applied`, `vetoed` | `w * paid` | applied entries, and vetoed entries |
| `net_excess`, `absolute_excess` | `excess`, and its absolute value | applied entries |
| `magnitude` | `w * paid * (sum of absolute scores) // (sum of applied paid)` | applied entries |
| `norm` | `w * paid * norm_ratio // 1000` | applied entries |

### Values in one month

`band(x, p)` takes the place of a median, which one sample can move from one member to the next. Sort the members by `x`, and give each `applied` votes.
`band(x, p)` is the mean of `x` over the votes from `p` to `p + 20` percent, rounded down.

```text
divisor    = max(applied, 10^15 * magnitude // max(1, 10^15 * (sum of magnitude) // (sum of applied)))
rate       = 10^15 * (sum of w * score over all members) // (sum of applied) + 10^15 * net_excess // divisor
rate       = rate // length
median     = band(rate, 40)
noise      = 3000 * (10^15 * (absolute_excess - |net_excess|) // divisor) // isqrt(1000 * max(1000, applied_W)) // length
deviation  = max(noise, band(noise, 40), band(|rate - median|, 40))
tolerance  = max(deviation, |median| // 3)
scale      = max(|median|, 5 * deviation)
ignored    = clip(min(0, median - tolerance) - rate, 0, 10 * tolerance)
difference = rate + ignored - clip(rate, median - tolerance, median + tolerance)
value      = applied * max(0, 1 + difference / (scale - tolerance)), or applied if scale is 0
novelty    = min(1, 5 * g / band(g, 10))^2, where g = 10^15 * norm // applied, or 1 if the band is 0
value      = floor(length * novelty * min(value, max_rate_percent / 100 * (applied + vetoed)))
```

`length` is the member's [verified mean of tokens](token-pay.md), divided by `default_token_count` and rounded up to thousandths. Without one it is 1.
With `member_tasks`, the bands of `median` and `deviation` cover only the members with the same value, or those with none. The formulas after `deviation` then use `max(median, min(m, m // 16))`, where `m` is `band(rate, 40)` of all members.
If the pay rules name any member, each `rate` then gains `(typical - mean // length) * max(0, applied - effective) // applied` before `median` is taken. `mean` is the first term of `rate`, and `effective` is `divisor` without its lower bound of `applied`.
`typical` is the band at 40, with `effective` as votes, of the task's rates with the divisor `max(1, effective)`. It is at least `min(m, m // 16)`.
`divisor` scales down the differences of a member whose steps had larger scores than the whole month.
In the band of `|rate - median|`, no member has more votes than a quarter of all others' together. The term `ignored` keeps a moderately negative rate from costing more,
because a new member's scores are especially noisy after convergence. `novelty` finds no repeats in a member that supplies more than about a fifth of the samples.

### Combining the months

Take the months with a positive `W`, from the one being settled backward, while `multiplier` is positive.

```text
size       = min(1, W / 100000, sum of applied / (100 * sum of applied paid in all steps until the month's end))
multiplier = 3 - sum of the later months' size
paid_W     = W in the latest month, and clip(100000 - sum of the later months' W, 0, W) in the others
period     = sum(paid_W * enrollment / Q) * (Q / W of the latest month)
weight     = ceil(period * sum(multiplier * value) / sum(multiplier * enrollment))
```

A member that trains alone for 600 steps after 300 shared ones gains at most 15% among six or more equal members, up to 40% among three, and up to 46% among two.
A month has size 1 if it has 100 full steps and a tenth of all samples so far. Where most members are absent for good, every step has a small `w`, and 100 full steps take many more steps. The operator should remove such members.

### The bound on one step

In [2,000 random histories](bugs/pay-varied-by-chance.md#continuity) of 2 to 20 members and at least 100 steps, up to five steps were added, removed, lost in a restore or moved to another month.
In 99% of each kind of change, no member's share moved by more than 0.6% of the revenue per step, and the largest move was 6%. A test checks 60 other histories against 7%. Steps with several times the usual batch count that many times.

That bound does not hold for every history. One step is a hundredth of the shortest paid period, so it moves about `R` percent if a member that joins or departs is worth `R` times all others together.
One step moved 29% when the only other member was small and repeated its rows. A single huge score can also move its member's value between nothing and the rate limit.

### Earlier releases

A settlement records its `rule_version`, which is 3. Settlements of versions 1 and 2 stay final, and the audit reproduces them with [their rule](settlement-rule.md#the-formula-of-versions-1-and-2).
The first preview, settlement or breakdown that counts steps of an earlier release reads all of those steps, about 3,000 per second at 400 members, and stores their sums. If the request times out, repeat it; the server continues where it stopped.

Entries from release 0.1.0 have no sample counts, and their `w` is 0. If a ledger has only those, the latest month in which any member's credit exceeded its penalty is counted instead, under the monthly rule.

### The monthly rule

A member's weight is its credit minus its penalty in the month, or 0 if that is negative. With `applied` and `vetoed` as plain sums of `paid`, its rate is `weight / applied`.
The weight is limited to `floor(max_rate_percent / 100 * median_rate * (applied + vetoed))`. For `median_rate`, sort the members with a positive rate by it and then by `member_id`, and take the one at which their `applied` reaches half of the total.

This rule has three drawbacks. A paused month's revenue stays unallocated, a single step can decide a month, and once the model has stopped improving, members with equally good data receive very different amounts.

### Fields of a breakdown

`reference_cents` is what a member that was always enrolled would receive if all members had the average quota, the median rate and no loss. Subtracting each line's `cost_cents` gives exactly `amount_cents`, and a negative cost is a gain.

| `kind` | `code` |
| --- | --- |
| `veto` | The rule type. `subject` names the skill or task. |
| `absence` | The reason of the skip, `not_enrolled`, or `caught_up`, which is the gain from [samples supplied later](catch-up.md#if-you-miss-a-step) |
| `quota` | `data_size`, `duplicate_dataset` or `unverified_size` |
| `discount` | `small_dataset`, `wrong_labels`, `repeats`, `copies`, `validation_overlap`, `memorized_rows` or `large_updates`. The cause is inferred from the entries. |
| `rate_limit` | `rate_limit` or `training_alone` |
| `adjustment` | `adjustment`, or `earlier_adjustment`, whose `subject` names the month |
| `excluded_tasks`, `score`, `scaling`, `unsampled` | The same as `kind` |

If a month has more than 30,000 steps, the breakdown reads only a sample of them, and `is_sampled` is true. Step counts are then estimates, and the line `unsampled` holds what the sample cannot attribute.
A treasurer may not read profiles, so its breakdown has no `subject`. That is also omitted for rarely used versions of a profile that was edited very often.

# Version 4 of the smoothed rule

## The problem

Under [version 3](continuous-settlement.md), equal members were paid up to 4 to 1, and the audit accepted it. There were three causes.

1. Each paid sample was multiplied by its step's weight, which depends on the other members of the step. Any such weight pays equal samples differently.
2. A member's value was divided by its own enrollment, so its admission date mattered.
3. Every score was compared with one median, although honest tasks differ a hundredfold and even in sign. A synthetic pair-embedding task had -43,000 per sample beside +45,000.

Three releases had exempted one case after another. Version 4 starts from invariants, which `tests/accounting/test_pay_invariants.py` checks on histories from the production scheduler, and `test_quality.py` on scores.

| Invariant | Statement |
| --- | --- |
| Equality | An applied sample earns the same whatever its member's index, period, interval and admission date. |
| Independence | Others' vetoes, periods, intervals and outages do not change the ratio of two members' pay. |
| Training alone | One of three or more members gains at most 15% by training while the others are absent. |
| Memory | A founder that misses a short resumption keeps its pay, and a joiner earns in full after 100 steps. |
| Task, quota, length | Without evidence against a member's data, none of these lowers its pay per sample. |
| Quality | Random labels earn at most 20% in a learning month, and 5% afterward. |
| Continuity | One step moves at most 5% of the revenue, and pay rules follow the calendar. |

## When a score counts

A score cannot tell an honest task from a useless one. We ran nine cooperatives on clusters, twice each, for 500 to 600 steps. These are the first runs' net scores as a fraction of the sum of the absolute scores.

| Member | After 200 steps | After 600 steps | Label discount |
| --- | --- | --- | --- |
| Honest clinics, translators and archives of the example | 0.94 to 1.00 | 0.86 to 0.99 | None |
| Honest synthetic classification | 0.39 to 0.82 | 0.36 to 0.70 | None |
| The only member of an easy task | 0.32, 0.53 | 0.13, 0.33 | None |
| Honest synthetic pair embedding, which the model has solved early | -0.46 to -0.75 | -0.67 to -0.72 | None |
| Random labels beside honest members of their task | -0.12 to -0.68 | -0.14 to -0.63 | From step 25 to 100 |
| A whole classification task of random labels | -0.10 to 0.23 | -0.09 to 0.13 | **None** |
| A whole task of random tags | -0.65 | -0.74 | **None** |
| A whole task of shuffled pairs | 0.74 | 0.65 | **None** |

| Option | Result |
| --- | --- |
| One median, with a wider tolerance or a floor per task | No tolerance covers a negative rate. |
| A test of each member's scores against zero | It pays the honest pair embeddings nothing, and shuffled pairs in full. |
| Samples and discounts alone | Random labels earn 50% of a month of 200 steps before their discount starts, and a whole task of them 100%. |
| A task that each node reports | It is unverified, and would disclose what a protected node hides. |
| **Scores count among peers, or on suspicion** | Chosen. |

**Peers** have one recorded task, or share a model with one task. Their rates are compared as in version 3, with a tolerance of half the median and of four mean absolute errors.
A visit's size and its samples' length may explain a rate up to their ratio to the typical ones. That also ends the bonus for a small quota, and the cost of a long period in a step that clips every update.
A length therefore no longer needs the support of the scores: twelve times the tokens had scored 1.2 times as much, so that check had only underpaid honest members.

**Suspicion** has three sources. A discount that starts late shows that the member's earlier samples were probably as wrong as the later ones. A constant one shows nothing, and neither does one that has ended. A task that is supplied but stays unlearned has wrong labels, which the label test cannot see.
In a classification model's first 200 steps, that test has hardly started. A suspected member is paid by its score, relative to the band from 60 to 80% of all members.
Clearly helpful updates clear it, unless its own recorded task is the unlearned one.
An unlearned task counts only as that band's rate rises from 1.25 to 2 times the typical noise, because [overfitting looks the same](bugs/overfitting-pays-one-member.md) in the held-out losses.

Our first version also suspected every member with negative scores while a task was unlearned. It paid the honest pair embeddings nothing beside a task of random labels, whose loss stayed at 1.00 to 1.01 of the untrained one.
Random tags raise their task's loss to 1.03 to 1.06 of it. So with task heads, clearly negative scores now clear a member too, unless some task has become worse than untrained.

A task first counted as unlearned from 0.90 of its untrained loss on. [Further clusters](label-test-limits.md#clusters) showed that this paid the honest members of a slow task 42 to 71%, beside a random regression task at 0.95.
Honest members come first, so the range now starts at 0.97, a task with a head has 112 steps to leave it, and a smaller net score clears a member. The same ledger then pays them 97 to 100%, and that random task in full.
With the narrower range, one measurement could have moved a whole task's share, so the suspicion is now interpolated between two measurements.

## Results

These are the second runs, settled without any pay rule. They informed the constants. Cells are percent of the best-paid member's amount, after 200 and after 500 steps of one month.

| Member | Version 3 | Version 4 |
| --- | --- | --- |
| The example's clinics and translators | 83, 83 | 100, 100 |
| The example's random tags | 13, 0 | 0, 0 |
| Honest pair embeddings | 72, 24 | 100, 100 |
| Random labels, with task heads | 35, 5 | 0, 0 |
| Random labels, protected | 20, 4 | 0, 0 |
| A whole task of random labels, with task heads | 83, 92 | 0, 0 |
| A whole task of random tags | 83, 83 | 0, 0 |
| **A third of the labels random** | 65, 20 | 95, 91 |
| **The only member of an easy task, beside a task of random labels** | 100, 91 | 100, 89 |
| **A whole task of shuffled pairs** | 83, 83 | 100, 100 |

The last three rows are the price. Partly wrong labels now depend on the label discount, which was tightened after these runs. Recording the tasks fixes the other two rows.

Three clusters of eleven members mixed protected and consenting nodes, two distant ones, probes of 256, 600 and 1,024 examples, vetoes, a late start and an outage, for 260 steps and a paused month.
The honest members' pay per applied sample was equal within 0.01%, and random labels earned 7 to 9% of it.

In 1,500 random histories of the continuity test that informed nothing, one step moved at most 3.2% of the revenue, and 0.6% in 99% of the changes.
An earlier batch had 5.2%: we chose between the paid and the retained period by their samples, so a member's weight jumped if those had different values. The choice now follows the values.
Three months of 4,000 members take 0.25 s of arithmetic, against 0.19 s under version 3.

## What remains

- Without recorded tasks, a whole task of shuffled pairs earns in full. Its rate was 4% of the archives', against the honest clinics' 7%, and both were clearly positive. Only the task's held-out loss shows it, and no entry names a protected member's task.
- For the same reason, data that no discount finds earns in full in a model with several learned tasks, unless its task is recorded. That includes forged updates, and a protected node's random words, whose steadily negative scores version 3 did not pay. Honest pair embeddings have such scores too.
- With task heads, random labels earn most of a share in a month that ends before or soon after their discount starts. That took up to 100 steps in our runs, and 220 for pair classification in [later ones](label-test-limits.md#clusters).
- Whole tasks of random multi-label or regression targets earned up to 100% in those runs, because learning their frequencies lowers the loss.
- An honest task whose loss has not fallen by 3% after about 150 steps looks like one with random labels, and earns little. While such a task exists, so can a member whose own task was solved long ago: one earned 81%.
- A member whose discount begins and ends within one month can lose that month's correct samples too, because the sums have no order within a month.
- A task of random labels is no longer suspected after a model change, or once it has been unsupplied for one to three times as long as it was supplied.
- In a classification model, a solved task's small updates can look like memorized rows, unless the task is recorded.
- One of two members still gains up to 36% by training alone. The ledger is the same as if the other had an outage, and half of the batch is no small step.
- If the members that remain after a departure are worth less than a fifth of those that left, the hundredth step afterward moves more than 5%.

## The formulas

[Version 3](continuous-settlement.md#the-formulas-of-version-3) defines `w`, `paid`, `band`, a month's `W`, `Q` and `size`, the counted months, each member's sums, and the amounts.
`P` is 10^15, and `ramp(x, a, b)` is `clip((x - a) / (b - a), 0, 1)`. The pay rules are those in force in the settled month by the calendar. Steps with a `w` of 0 add nothing. Each member has these further sums:

| Sum | Term | Over the member's |
| --- | --- | --- |
| `samples`, `net`, `gross` | `paid`, `score`, and its absolute value | applied entries |
| `undiscounted` | `w * n * (1000 - size_discount)` | applied entries |
| `twice` | `w * paid^2 // (n * (1000 - size_discount))` | applied entries |
| `steps`, `data_steps` | 1 | entries, and those whose reason is not `no_data` |
| `due` | `4 * period` | entries whose reason is not `not_due`, `profile_cost` or `no_data` |
| `visits` | `4 * period`, or `5 * period` if the entry has a backlog | those of them that have a path |

### Coefficients of each counted month

```text
quota      = Q // W
multiplier = ceil(1000 * (3 - sum of the later months' size) / 3)
paid_part  = P * paid_W // W
attendance = min(P, P * visits // due), for each member
retained   = max(0, floor(P * min(3 - sum of the later months' size, 1 - sum of their size * band(attendance, 40) / P)))
```

In that band, a member has `data_steps` votes. `paid_W` is that of version 3.

### Quality

Here each sum is pooled over the counted months, each multiplied by `multiplier`. `rate`, `divisor` and `effective` are those of version 3, without the length.

```text
noise      = 4000 * (P * (absolute_excess - |net_excess|) // divisor) // isqrt(1000 * max(1000, applied_W // 1000))
share      = 1000 * net // max(1, gross)
visit_size = undiscounted // applied_W
```

`discount`, and so `quality`, is by month. In it, the sums cover that month and the later ones, and those with a prime the earlier ones. It is 0 without such samples.

```text
variation = 1000 - 1000 * applied^2 // (undiscounted * max(1, twice))
discount  = max(0, variation - 1000 * (undiscounted' - applied') // (undiscounted' + undiscounted // 4))
```

A **group** has the members with one recorded task of the model, or those without one. In a model with one task, all members form one group.
`ratio` starts at 1000. It is multiplied by the larger and floor-divided by the smaller of the member's `visit_size` and its group's `band(visit_size, 40)`, and then likewise for its length in thousandths.
If the group is known to have one task, `value` is the following. Otherwise it is 1.

```text
offset    = band(P * net_excess // max(1, effective), 40), with effective as votes
r         = rate + offset * max(0, applied - effective) // applied
median    = band(r, 40)
deviation = max(noise, band(noise, 40), band(|r - median|, 40))
nearest   = the middle one of r * 1000 // ratio, median and r * ratio // 1000
value     = version 3's value of one sample at the rate nearest, with tolerance = max(deviation, |median| // 2)
```

```text
effect    = ramp(share, 300, 600)
either    = ramp(share, 130, 250), plus ramp(-share, 130, 250) * (1 - harm / 1000) with task heads
by_task   = suspicion of its group's task / 1000, or without one: (1 - either) * highest suspicion / 1000
suspicion = max(by_task, max(early_suspicion / 1000, ramp(discount, 100, 250)) * (1 - effect))
reference = band(rate, 60) of all members
full      = reference - max(noise, |reference| // 3)
strict    = min(ramp(max(rate, rate * ratio // 1000), full - max(1, 3 * full // 4, noise), full), 1 - ramp(discount, 250, 600))
quality   = min(value - suspicion * max(0, value - strict), max_rate_percent / 100 * (applied + vetoed) / applied)
```

A settlement records the tasks' `suspicions`, `harm` and `early_suspicion` as `model_tasks`. They are measured at each `stop`, a multiple of 16, from the current model's steps among the 64 before it.
With `a` and `b` as a value at the last two stops up to `end_step`, the settlement uses `a + (b - a) * (end_step % 16) // 16`.
A task's `loss` is its held-out losses in those steps, in thousandths of the untrained ones. It is 0 if all of those steps list the task as unsupplied, and so do this model's positive steps `(stop // 2^k - j) * 2^k`, for `j` of 1 and 2 and each `k` from 5 on.

```text
age             = ramp(steps of this model, 112, 176) with task heads, and otherwise from 32 to 96
suspicion       = floor(1000 * age * ramp(loss, 970, 990))
harm            = floor(1000 * ramp(highest loss, 1015, 1035))
early_suspicion = 0 with task heads, and otherwise floor(1000 * (1 - ramp(stop, 100, 200)))
```

`novelty` is version 3's, for each month and within the group, with the member's `g` replaced by `g * ratio // 1000`. With task heads, it is 1 unless the group is known to have one task.

### Weights

Sums run over the counted months, and `quota_0` is the latest one's.

```text
recent   = paid_part * quota_0 // quota
earlier  = retained * quota_0 * sum(paid_part * steps) // sum(retained * quota * the most steps of any member)
own      = the larger attendance, with the sums weighted by paid_part, or by retained
others   = band(own, 60) of the other members, with sum(paid_part * data_steps) as votes
floor    = (sum(retained * W) / sum(1000 * retained * the most steps of any member))^2
limit    = min(1, max(floor, 1.15 * others / own)), or 1 if a divisor is 0 or the others have no votes
adjusted = min(1, (100 - the month's discount_percent) / (100 - that of the settled month))
v        = adjusted * floor(samples * length * novelty * quality)
weight   = ceil(limit * max(sum(recent * v), sum(earlier * v)) / 10^12)
```

A settlement records the earlier months' adjustments that it used, because a month can be adjusted after a later one was settled.

## Costs

The five new sums are missing from the snapshots of release 0.5.0, so the first settlement or breakdown that counts its steps [scans them](continuous-settlement.md#earlier-releases) once. Each preview also reads about 100 records.
A veto or an absence now lowers the pay of its own month in full, and no later month's. Version 3 spread it over three months.

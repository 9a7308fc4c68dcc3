# A settlement that is continuous in its steps

## The problem

Under version 2 of the smoothed rule, one step could change any amount by any amount. One step after a failover took a departed member from 20% to nothing,
a member that trained alone took up to 4.6 times its share, and an honest joiner earned 14 to 120% of a founder's pay per sample. Two releases answered with rules on who may cause a step, and each had new gaps.
Version 3 makes the steps harmless instead. [Settlement formulas](../docs/settlement-formulas.md) defines it.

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

# The pay limits overpay some strategies, and underpay some honest members

**Found by** the reviewer of the journal and the independent testers of models, protection and privacy (all models). These cases are open, and `tests/known_issues/test_pay.py` shows them.

| Case | Cause | Attempts |
| --- | --- | --- |
| Perturbed repeats, hidden copies and forged activations | The service sees only activations, which the node chooses | [Three detectors](../strategies-against-the-limits.md) also discounted honest text. |
| A protected update above the norm limit | The norm is estimated from 32 projections | A [tighter tolerance](../protected-contributions.md#the-norm-check) would refuse honest updates, or need four times the projections. It was not built. |
| A late member | Its rate is compared with the others' whole month, and its first updates are large for a converged model | [Five variants of the rule](../settlement-rule.md#options) traded its pay against that of useless data. Two more are below. |
| Narrow text | Its activations resemble repeats | None beyond those detectors. |
| A single protected score | It is a second-order estimate from a few random directions | None. The errors average out over a month. |

In two runs on CLINC150, a consenting member that began at step 320 received 0 and 32% of the amount that its samples would have earned at the median rate.

## Comparing a late member in its own steps

We settled recorded entries again, with each score reduced by what its samples would earn at that step's median rate, and raised by what they would earn at the month's mean of those rates.
The entries came from two runs of `experiments.pay` with 60 members, and from [three simulations and a cluster](protected-random-labels-paid.md#failed-attempts) with 16. Each run was cut into two months that contain the admission.
Cells are the value per sample, in percent of a founder's.

| Member | The present rule | Compared in its own steps | The same, with its first 50 visits at the median rate |
| --- | --- | --- | --- |
| Honest, 60 members, from step 100 | 77-118 | 45-101 | 99-104 |
| Honest, 60 members, from step 400 | 23-121 | 103-125 | 103-125 |
| Honest, 16 members, from step 200 | 0-9 | 74-99 | 85-97 |
| Honest and consenting, 16 members, from step 450 or later | 0-98 | 0-98 | 0-101 |
| Random labels, protected, from step 200 | 0 | 32-61 | 72-97 |

The comparison removes most of the loss in a month in which the founders' scores still fall. It does not help a member whose first updates raise the loss, and it pays useless data more. Free first visits pay anything at all.
Neither was built. The comparison needs another total per member in every ledger state, and would also change the pay of every member with a veto or an absence, which was not measured.

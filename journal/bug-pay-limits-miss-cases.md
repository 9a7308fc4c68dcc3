# The pay limits overpay some strategies, and underpay some honest members

**Found by** the reviewer of the journal and the independent testers of models, protection and privacy (all models). These cases are open, and `tests/known_issues/test_pay.py` shows them.

| Case | Cause | Attempts |
| --- | --- | --- |
| Perturbed repeats, hidden copies and forged activations | The service sees only activations, which the node chooses | [Three detectors](strategies-against-the-limits.md) also discounted honest text. |
| A protected update above the norm limit | The norm is estimated from 32 projections | A [tighter tolerance](protected-contributions.md#the-norm-check) would refuse honest updates, or need four times the projections. It was not built. |
| A late member | Its rate is compared with the others' whole month, and its first updates are large for a converged model | [Five variants of the rule](settlement-rule.md#options) traded its pay against that of useless data. |
| Narrow text | Its activations resemble repeats | None beyond those detectors. |
| A single protected score | It is a second-order estimate from a few random directions | None. The errors average out over a month. |

In two runs on CLINC150, a consenting member that began at step 320 received 0 and 32% of the amount that its samples would have earned at the median rate.

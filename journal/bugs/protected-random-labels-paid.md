# A protected member's random labels earn full pay after convergence

**Found by** an independent reviewer (a model) of the [fix for protected newcomers](protected-newcomer-discounted.md), which caused it.
The manual of release 0.3.0 already listed a protected member's wrong labels under "What still pays undeservedly", but its norm discount happened to limit their pay.

**Symptom.** Once the model has converged, a protected member with random labels has up to 120% of an honest member's value per sample, which is the rate limit. With the samples counted as in 0.3.0, it has 5 or 6%.

**Cause.** Its entries have no evidence on labels, and neither their norms nor their scores tell it from an honest member with rows that the model has not memorized.

- **Norms.** Both members' updates reach the norm limit, or come near it. They had 32 and 24 to 25 times the founders' norm on a cluster, and 40 and 38 to 39 times in a simulation with a later start.
- **Scores.** Random labels had the best scores of all, and honest newcomers about zero. A shrunken update from random labels lowers the validation loss, probably because the model is [overconfident](../incentives.md).
- **History.** An honest founder with four or five times the others' rows and the same quota was discounted by 11, 70 and 95.5% at steps 200, 300 and 1,000 of one run. Random labels had 11, 74 and 96.2%.

## Failed attempts

Each run trained the default model on CLINC150 with 16 members, of which 14 were protected, and without the pause on convergence. One run used a local cluster for 900 steps, with 1,024 rows and a quota of 128 per member.
Five simulations of 1,000 or 1,200 steps used the product's update rule, noise, standings and protected scores, with a quota of 64. Their script was not kept. Newcomers started at step 468 on the cluster, and at 200, 450 or 750 otherwise.
`norm_discount` does not affect training, so every rule was evaluated on the same entries. Cells are the value per sample in the last 200 steps, in percent of the other honest founders'. Consenting newcomers had 94 to 100.

| A norm discount leaves the samples paid | Honest newcomer: cluster | Simulations | Honest founder with more rows | Random labels: cluster | Simulations |
| --- | --- | --- | --- | --- | --- |
| **Always** | 100-120 | 95-120 | 98-119 | 120 | 114-120 |
| Never, as in 0.3.0 | 0-8 | 0-90 | 6 | 6 | 5-6 |
| In a member's first 200 visits | 0-8 | 0-90 | 6 | 6, but 119 for a newcomer in those visits | 5-6, but 76-120 in those visits |
| While its net score is not negative | 0-120 | 0-120 | 98-119 | 120 | 6-120 |
| The same over the last 100 steps | 0-120 | 35-110 | 61-109 | 120 | 118-120 |
| While its update is below 95% of the norm limit | 89-104 | 22-108 | 86-89 | 43-49 | 5-6 |

The last rule works in the simulations only because they have exact norms, and it pays 22 to 43% to a newcomer that starts at step 750. A ledger has estimates from 32 projections.
A rule for members whose norm was large from their first visits would equal the second row for the founder with more rows.
Two rules would need new columns, and the simulations refute both. Random labels had only 0.3 to 1.1 times the norm that the validation samples predict, because of the clipping. Without the discount, their scores would have exceeded the honest newcomers' in two of three runs.

**Decision.** We kept the fix. Release 0.3.0 limited this pay only by also not paying honest members with new or more data. The operator can lower a member's pay in a settlement, but cannot raise it.
A modified node can avoid the discount in either release by shrinking its own update.

**Fix.** The [label test](../label-test.md) reads one more dot product of the update, which works on shares.

**Tests.** `test_only_wrong_labels_of_protected_members_are_discounted` and `test_wrong_labels_of_a_protected_member_lower_its_paid_samples`.

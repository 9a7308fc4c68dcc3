# Reported lengths

## Problem

Sizes, quotas and timeouts counted samples. The same text in samples of eight times the length therefore gave an eighth of the size, and a quarter of the quota.
On a cluster of release 0.5.0 with four protected members, such an archive earned 30% of a shop's amount in each of two months. With a pretrained encoder, its visits also [timed out](token-pay.md).
A recorded length corrected both, but only after the operator had acted, and from the next month.

Only a node knows its lengths, and nothing can check a protected node's report. So the report had to be worth no more to a liar than what a liar already has.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A reported length multiplies the pay | A false one gains `sequence_length` divided by the median length, which is 25 times with 512 and 20 tokens. Padding the rows does the same with an unmodified agent. |
| The same, checked against the scores | [Twelve times the tokens scored 1.2 times as much](token-pay.md#results), and after convergence scores support any length. |
| The same, with a tolerance and a limit | The example's honest members have 15, 20 and 19 tokens, and should earn alike. A limit that pays for ten times the length also pays a liar ten times. |
| A factor in the settlement, up to an equal share | It needs a column in every entry, because a node could shrink its dataset in a month's last step. A hundred padded rows would earn an equal share without repeating, so no memorization would show. |
| Lower pay for short samples | A member would lose pay because its task has short texts, and a false report would restore it. |
| **A reported length raises the member's size, at most to the median size** | Chosen. |

An unverified member can already claim the median size, so a false length gains nothing beyond a false size, and leaves the same evidence: its rows repeat and are memorized.
The settlement rule is unchanged. The report is a field of `NodeDataChanged`, so the audit derives the same quotas, and earlier events have none.

- A raised quota is at most a quarter of the member's samples, because a protected node needs twice the rows of a visit.
- A verified size is a limit, so a report does not lift it. A length that the operator has recorded does, until the settlement pays for it instead.
- A visit's timeout grows with the reported length, up to that of the longest sample that the model permits. A shorter length does not shrink it.

## Results

Three shops had 24,000 samples of 8 tokens, and the archive had the same number of tokens. Cells are its amounts in percent of a shop's, in two months of about 115 steps. Each ran once.

| Archive | Release 0.5.0 | With reports |
| --- | --- | --- |
| 3,000 samples of 64 tokens, all protected, rule version 3 | 30, 30 | 115, 106 |
| The same, all consenting, rule version 4 | | 100, 100 |
| 6,000 samples of 32 tokens, all protected, rule version 4 | | 100, 100 |

## Cost

The operator, the treasurer and the auditor learn each node's mean length, as a whole number from 128 samples. An agent reads those samples whenever its dataset changes.
A long sample's rows repeat more often than before, and its visits lengthen the steps. Each node reports its data once more after the upgrade, which resumes converged training.

## What remains

By default a sample earns the same whatever its length, so a member with as many samples as the others and far more text earns an equal share. The same holds for any large dataset until its size is verified.

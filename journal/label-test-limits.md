# What the evidence on members' data can and cannot show

Version 4 of the settlement rule compares scores across tasks only if a member's labels are in doubt, so more depends on the [label test](label-test.md).
These runs used the stand-in. Unless a cluster is named, they used the product's step functions in one process, with the noise and the norm limit of protected members. Each ran once.

## The threshold

The runs had up to 23 members, on synthetic data, CLINC150 and the example with three professions. We replayed their label products with each threshold. Cells are the mean discount in the last third of a run, in percent.

| Member | Largest estimate of wrong labels | Discount from 40%, as in 0.5.0 | From 25% |
| --- | --- | --- | --- |
| Honest, with typical rows of a learned task | 14 | 0 | 0 |
| Honest, with unlabelled text or beside a task that is never learned | 26 | 0 | 0 |
| Half of its labels are random | 42 to 100 | 0 to 98 | 5 to 100 |
| All are random, in a task that is learned early | 99 to 160 | 100 | 100 |

Four further runs had 32 members and a threshold of 25%. Members with hard rows reached 15%, and those with 40% of their words replaced reached 30%. Members with 40% random labels were discounted by 57 to 96% after step 200.
**The default is now 30%**, the largest estimate of an honest member. At 25%, one visit of ten wrong labels also sufficed for a discount.

A second margin for weak evidence was built and deleted. Without it, none of 200 simulated honest members was discounted at any gap between the controls.

## A joiner's new labels

Such a member's products start at up to 54% wrong, and fall below 0 within 15 steps. Its score clears only the first three visits, because the pool is satisfied before the model is confident.
A founder has 500 earlier samples that outweigh such a phase, and a joiner has 24. So 0.3 is now subtracted from a joiner's fraction, and decays over 1,000 samples.
That lowered the largest estimate from 30 to 6% on synthetic data and from 24 to 2% on CLINC150. A joiner with random labels lost at most 3 points of its mean discount.

A lower margin for the score was rejected. Members with random labels exceeded the random control by up to a tenth of a standard deviation, which is about what the remaining case would need.
New labels whose products stay at those of random ones, with a score that is hardly better, are therefore still discounted. Their entries equal those of wrong labels.

## Clusters

These had rule version 4, the default pay rules and no recorded tasks. In the example all members were protected, and otherwise two thirds. Months ended at steps 300, 450 and 600, and every audit passed.
Cells are amounts in percent of an honest member's. Honest members earned 98 to 101%, except as stated below.

| Random targets of | One member of four | All members of the task |
| --- | --- | --- |
| Classification | 0, 0, 0 | 0, 0, 0 |
| Tags | 0, 0, 0 | 0, 0, 0 |
| Multi-label | 0, 0, 0 | **46 to 100, 81 to 100, 100** |
| Pair classification | **72 and 86**, 0, 0 | 0, 0, 0 |
| Pair regression | 0, 0, 0 | **30 to 100, 79 to 100, 93 to 100** |
| Pair embedding | 17, 1, 1 | **100, 84 to 100, 39 to 85** |

No member of a wholly random task was discounted. Where such a task earned nothing, the settlement had suspected it for its held-out loss.
In one run, that suspicion also paid the honest members of a slowly learned task 42 to 71% in the first month, and 83 to 89% in the second.
The model began to learn pair classification only after about 200 steps, so its random labels were discounted late.

## Why the label test misses a whole task

Once a head predicts the frequencies of random labels, their expected gradient is zero. So is that of correct labels in a converged task, and of any member in another task's head.
No dot product can tell these apart by its mean. In steps 100 to 200, these were the values per sample:

| Member | Label product | Score, in thousands |
| --- | --- | --- |
| Shuffled tags, as in all of its task | -1 and 17 | 3.5 and 2.9 |
| Correct pair labels of a task that is not learned yet | -5 to 3 | 0.0 to 0.9 |
| Correct pairs of a converged embedding task | -126 to -179 | -0.3 to -2.2 |

Three attempts failed:

- **The variance of the product** could show who trains the unlearned head. The controls' standard deviation per sample was 150 to 200 for shuffled tags, beside noise of 1,000. The noise floor hides it, as it should.
- **The score's position between the controls,** for a member whose task is recorded. Correct control rows scored 250 thousand per sample, random ones 10, and the members with shuffled tags 4 to 8.
  But the only suppliers of a task, with correct labels of other frequencies than the pool's, scored -21 to 34 where the random control scored 345 to 651. They would have been discounted for good.
- **A sharper baseline for the held-out loss,** such as the model's mean output, would show that a multi-label head has learned only frequencies. It was not built, because an honest regression task stayed within a tenth of its first loss for about 300 steps.

A node could report its task, but a protected node [does not disclose that](../docs/privacy.md#protected-nodes), and a modified one would lie.

## Random text

In the example, a protected archive with uniformly random words scored -15 thousand per sample, against 11 for real text. One whose sentences were shuffled scored 8 to 11, because the model first learns the words' frequencies.
Neither had a label product. [Two projections](masked-tokens.md#random-words) had already failed for them, and the test that works needs a gradient that only a consenting node sends.

## Repeats of a modified node

A protected entry has a norm, a score and a label product. A modified node chooses its update, and can compute one from public or generated rows with the same distribution of all three. No function of the ledger then tells it from an honest node.
An unmodified agent removes equal rows, and rows that differ in a token are [honest forms](bugs/forms-count-as-repeats.md) as often as they are perturbed repeats.
The pay for such data is bounded by the equal share, and falls once the model has memorized it. Requiring a verified size for full pay would only move the loss to honest members of a cooperative without an active operator.

## Protected scores

The error of a protected score comes from the four random directions that estimate its curvature. In one model, the median and the 90th percentile of the relative error were:

| Directions | 4 | 5 | 16 | 64 |
| --- | --- | --- | --- | --- |
| Error, in percent | 5, 19 | 5, 17 | 3, 9 | 2, 8 |

A tenth needs 16 directions, which would give the operator 23 dot products of each update instead of 11. We kept four. The errors largely cancel over a month.

The norm discount of a protected newcomer also stays. Exempting its first pass would exempt a large reported dataset for good, and [without that discount](label-test.md#the-protected-norm-discount-stays) one node nearly tripled the held-out loss.
On CLINC150, with founders whose rows were not memorized, a newcomer's task had the same loss after 100 steps with and without it (2.07). The slowdown needs memorized founders.

# A modified protected node could exceed the norm limit in every step

**Found by** the review of the [protected contributions](../protected-contributions.md#the-norm-check) (a model). It was a known issue of release 0.5.0.

**Symptom.** Of shares with 1.5 times the limit, 99% were accepted.

**Cause.** The custodian judged each share alone. One estimate from 32 products needs a tolerance of 2.

**Fix.** It now keeps each member's mean squared estimate over about 128 shares. While its root exceeds 1.25, the tolerance is 1.25 too. These are the refused shares after the first 200, in percent, with new random rows every 16 steps:

| Norm, relative to the limit | 1 | 1.25 | 1.5 | 2 |
| --- | --- | --- | --- | --- |
| A new direction in each step: before, after | 0, 0 | 0, 41 | 1, 89 | 46, 100 |
| One direction of rank one: before, after | 0, 0 | 2, 29 | 6, 74 | 39, 96 |

The first column covers 20,000 shares, and the others 2,000.

**What remains.** At 1.5 times the limit, the first 80 to 100 shares still pass, and again after a restart of the custodian. Single large shares among ordinary ones pass too. `tests/known_issues/test_pay.py` shows that.

**Test.** `test_norm_that_stays_above_the_limit_is_refused_but_one_at_the_limit_is_not` in `tests/protection/test_custodian_core.py`.

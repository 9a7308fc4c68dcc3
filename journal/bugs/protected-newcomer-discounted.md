# An honest protected newcomer lost most of its pay to the norm discount

**Found by** the independent privacy tester (a model).

**Symptom.** A protected member that joined a converged model was discounted by 80 to 99% and lost that share of its pay. A consenting member with the same kind of data had no discount.

**Cause.** The founders' rows were memorized, so new rows had 20 to 100 times their norm. An unprotected member's ratio cancels that with the trunk part, which the worker computes.
A protected update has no such part. The discount also kept the model from learning the new rows, so it never ended.

**Fix.** The discount still shrinks the update to 150% of the median norm, but no longer lowers the count of its samples. The entry records that part as `norm_discount`, and the audit recomputes it.
A node that inflates its updates thus earns what it could already earn by inflating them to just below the limit.

**Measurement.** On a cluster with CLINC150, a protected member started its agent at step 800 of 1,000, and was discounted by 98%. Its amount rose from 0.5% to 36% of a founder's per sample.
The settlement also counted the month that it had missed, which alone leaves it about a third. Each case ran once, and the audit passed.

**Rejected.** Without any norm discount, one protected node could dominate the model's change. A discount that depends on the score would make the next step wait for the scores.

**What remains.** The model learns such a newcomer's rows slowly, and its shrunken update counts for less in the minimum group.

**The fix overpays a protected member's random labels,** which also have large norms. An independent review (by a model) measured these values per sample in five months of one run, in percent of the median:

| Member | Without the fix | With it |
| --- | --- | --- |
| Protected, random labels | 7, 0, 0, 7, 16 | 7, 0, 0, 22, 95 |
| Protected newcomer in month 3 | 34, 46, 61 | 66, 98, 104 |
| Consenting newcomer | 69, 99, 98 | 80, 102, 104 |

[Later attempts](protected-random-labels-paid.md) found no rule that separates the two members, so we kept the fix. `tests/known_issues/test_pay.py` shows both remainders.

**Test.** `tests/testing/simulator/test_norm_discount.py`.

**Cost.** One more column in the entries of format version 4, and two more computations of the discounts in a step with a custodian.

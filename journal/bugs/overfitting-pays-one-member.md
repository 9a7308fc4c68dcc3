# An overfitted model paid one of two honest members nothing

**Found by** the end-to-end test of convergence, in one of its runs, before the rule's release.

**Symptom.** Two honest members with 200 rows each received 0% and 100% of a month. One of ten further runs did the same. The test required only a positive amount, and now requires a quarter.

**Cause.** Overfitting had raised the held-out losses of most tasks above those of an untrained model. [The rule](../settlement-rule-4.md) took that for wrong labels, and then paid both members by scores that were nearly all noise.

**Fix.** An unlearned task is evidence only while the reference rate clearly exceeds the typical noise. In those runs, it was at most 1.3 times the noise.

**What failed.** The sign of the reference rate does not tell overfitting: it was positive in most runs. The sampled earlier steps do not reach back to the best version either.

**Cost.** A whole task of random labels goes undetected while the clearly helpful members have less than 20 to 40% of the samples, as an independent reviewer (a model) pointed out. The range of 1.25 to 2 rests on those eleven runs alone. A task that overfits while others still improve remains suspected.

**Test.** `test_overfitted_tasks_are_no_evidence_against_a_member_while_nobody_helps`.

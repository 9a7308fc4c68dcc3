# Partly wrong labels were paid, and a joiner's new labels were discounted

**Found by** the developers' runs of the [label test](../label-test.md) and of [the scores' tolerance](pay-varied-by-chance.md) (models). Both were known issues of release 0.5.0.

**Symptom.** Members with 40% random labels earned 70% after convergence. An honest joiner with a label that no other member had was discounted by 28%.

**Cause.** The discount began at an estimate of 40%, which had to leave room for such joiners, and still did not. A joiner has no earlier evidence that outweighs its first visits.

**Fix.** A joiner's first samples get a margin, and the default of `min_agreement_percent` is 70 instead of 60. Stored rules keep their value, so their discounts reproduce.
[The design entry](../label-test-limits.md) has the measurements, the failed attempts and what remains.

**Tests.** `test_joiner_is_not_discounted_while_the_model_learns_its_labels` and `test_partly_wrong_labels_lose_about_their_share` in `tests/learning/test_label_evidence.py`.

**Cost.** A joiner with random labels reaches the full discount a few visits later. A discount for random words takes about a tenth more steps to end.

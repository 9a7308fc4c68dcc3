# An entry's fingerprint shows which member used a known text

**Found by** the independent testers of the journal and the documents (models). **It is reduced, and not fixed.**

**Symptom.** Someone who reads the entries and knows a sample computes that sample's fingerprint, and picks the member whose fingerprint agrees best.

**Cause.** A fingerprint is linear in the update, and one hard sample can dominate a visit.

**Attempt.** The fingerprint and the score now cover the update with [its noise](words-in-model-versions.md). The entry's norm is one number, and says too little about that noise to subtract it.
`experiments/version_attribution.py` guessed among 8 members with 10 samples each, in every eighth step of the two cluster runs of seed 21. Chance is 12.5%.

| Guess | Without noise | Protected, with noise |
| --- | --- | --- |
| Any sample, by the fingerprint | 22% | 18% |
| The step's hardest sample, by the fingerprint | 78% | 56% |
| The step's hardest sample, by the largest norm | 19% | 44% |

The norm now says more, probably because the smaller updates are clipped less often.

**Why it remains.** A sum has the noise of the whole group, but a fingerprint has only that of its own visit, which is a hundredth of the variance here. The present noise costs about 1% of a score, and that cost is
proportional to the variance, so the group's noise in every visit would cancel the score. Hiding the fingerprints would leave the norms and the scores, from which the audit recomputes discounts and pay.
Neither alternative was built.

**Test.** `test_fingerprints_do_not_attribute_a_known_text` in `tests/protection/test_disclosure.py` shows the reduction in a first step, from 15 to 6 of 32 samples, where chance gives 2.
`test_fingerprints_do_not_attribute_the_hardest_sample_of_a_step` in `tests/known_issues/test_disclosure.py` is expected to fail.

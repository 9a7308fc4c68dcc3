# Noisy scores still separated equal members

**Found by** the project's own tests, as a known issue of release 0.5.0.

**Symptom.** Equal members earned 85 to 115%, and one with a rare task 93%.

**Cause.** The tolerance had to stay narrow, because scores were the only early defense against random labels.

**Fix.** [Version 4](../settlement-rule-4.md) has a wide tolerance among peers, and a narrow one only on evidence against a member's labels.

**Test.** `test_equal_members_with_noisy_scores_earn_the_same_per_sample_within_5_percent`.

# The member that stayed online in an outage earned less than the others

**Found by** the independent money tester (a model).

**Symptom.** All six members had 5,952 applied samples, and the one that had stayed online earned 86% of the others' pay.

**Cause.** Its samples of the outage had a weight of 6%, and the others' catch-up had the full weight.

**Fix.** [Version 4](../settlement-rule-4.md) pays a sample the same in every step.

**What failed.** The limit on training alone first counted only visits, and still cost that member 2%. A visit that catches up now counts for a quarter more.

**Test.** `test_member_that_stays_online_in_the_others_outage_earns_like_them`.

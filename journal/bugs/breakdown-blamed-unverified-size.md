# The breakdown charged for an unverified size that had cost nothing

**Found by** the independent dashboard tester (a model).

**Symptom.** Members with the average quota saw -554.40 EUR for their unverified size, and +554.40 for their quota.

**Cause.** The line priced what a verification would add to the last step's quota, for the whole month, and the remainder cancelled it.

**Fix.** That line now explains only a quota below the average. A test had asserted the pair, and was replaced.

**Test.** `test_unverified_size_explains_only_a_quota_below_the_average`.

# Others' periods made a norm rule veto 80% of a member's samples

**Found by** the independent tester of the training step (a model).

**Symptom.** A nearby member's `max_update_norm` limit was a quarter above its usual norm. Once three others became distant, it vetoed every second update.

**Cause.** Its visits alternated between 51 and 205 samples, to keep the batch constant.

**Fix.** A visit [depends only on its own member](../independent-visits.md).

**Test.** `test_each_visit_has_the_quota_of_its_period`.

# A small quota was paid as better data

**Found by** an independent first user (a model).

**Symptom.** A member with a quarter of the others' quota earned 120% per sample, for rows from the same generator.

**Cause.** The norm limit grows with the root of a visit's size, and the loss is curved, so the score per sample falls with the quota.

**Fix.** In [Version 4](../settlement-rule-4.md), the ratio of two visit sizes may explain that of their rates.

**Test.** `test_quota_changes_no_pay_per_sample`.

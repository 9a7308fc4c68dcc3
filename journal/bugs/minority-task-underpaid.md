# The honest members of a minority's task were underpaid

**Found by** the independent money tester (a model), beside a known issue of release 0.5.0.

**Symptom.** By default they lost up to 86%, and with recorded tasks up to 65%.

**Cause.** All scores were compared with one median, or with at least a sixteenth of it. An honest task can have a hundredth of that rate, or a negative one.

**Fix.** [Version 4](../settlement-rule-4.md) compares scores only within a task, or on evidence against a member's labels.

**What failed.** Removing the floor alone paid a whole task of random labels in full, because the label test cannot judge a task that is never learned.

**Test.** `test_honest_minority_is_paid_in_full_whatever_the_rate_of_its_task` and `test_kinds_earn_alike_without_member_tasks`.

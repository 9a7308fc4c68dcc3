# A restore revived a removed webhook

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** A URL that the operator had removed after the backup received events before any review, and `restore status` did not show it.

**Cause.** Outboxes are in the backup, and the sender did not consider restores.

**Fix.** A webhook from before the restore receives nothing while its member awaits review, and `restore status` lists it. The member's flag alone was not enough: a former member is never reviewed, so its webhook could never have been set again. The outbox therefore stores the generation in which it was set.

**Test.** `test_restored_webhook_is_listed_and_receives_nothing_before_its_review`.

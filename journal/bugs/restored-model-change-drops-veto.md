# Repeating a lost model change dropped a veto

**Found by** the independent operator tester (a model).

**Symptom.** A restore lost a new task and a member's rule against it. The member could not apply the rule again, because the task did not
exist, and confirmed without it. When the operator repeated the change, the already updated node trained on that task.

**Cause.** A model change withheld only members whose stored rules it affected.

**Fix.** A restored ledger cannot tell a new task or label from a lost one, so such a change withholds every member.

**Test.** `test_restored_ledger_withholds_members_whose_lost_rules_may_name_a_new_output`.
**Cost.** After any restore, all members confirm each change that adds a task or label.

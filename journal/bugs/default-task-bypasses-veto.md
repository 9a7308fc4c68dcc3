# Changing the default task bypassed `exclude_task`

**Found by** the independent clients tester (a model). About 400 excluded rows were applied within 20 steps.

**Cause.** Rows without a task belong to the default task, and `can_carry_rules` did not compare it.

**Fix.** Any change of the default task withholds the members that omit a task. Comparing only whether the omitted task was the default
would miss rows that become valid when a model gains a default. Events of earlier record formats replay as before.

**Test.** `test_only_a_rule_that_cannot_be_carried_over_withholds_its_member`. Its harmless extension now keeps the default task, as
`guildhall model change` does. **Cost.** Those members must confirm after such a change.

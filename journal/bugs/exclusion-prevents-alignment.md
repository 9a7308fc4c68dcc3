# One exclusion kept a sufficient group from ever training

**Found by** the independent operator tester (a model), on a running cluster.

**Symptom.** Eight of nine members formed the minimum group. Two had expensive profiles, and a third excluded a task. Every update was skipped as `small_group`, without a pause reason.

**Cause.** The leader counted whole quotas, by which either expensive member completed the group, so it never visited them in the same step. The hosts count the samples that remain after exclusions.

**Fix.** The leader also visits the expensive members together if some member would otherwise have no step whose group holds without the members that exclude a task.
The step already records that choice, so no stored format or replayed rule changes.

**Test.** `test_expensive_members_are_visited_together_if_exclusions_can_leave_no_other_step_a_group` in `tests/orchestrator/test_minimum_group.py`.

**Cost.** The leader assumes that an exclusion omits all samples. If it omits few, members that need the expensive ones for their group may now train once per profile interval instead of more often.

The independent reviewer (a model) measured that on a cluster: six members had 48 instead of 192 applied updates. We kept the fix, because without it such a group can fail to train at all.
`tests/known_issues/test_minimum_group.py` shows this cost.

**What remains.** This choice expects no vetoes. [Periods](period-ignores-rules.md) had the same mistake.

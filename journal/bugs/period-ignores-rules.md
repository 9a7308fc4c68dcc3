# A period left members with exclusions or vetoes below their minimum group

**Found by** the fourth independent tester of the core (a model) for exclusions, on a running cluster, and by a developer (a model) for vetoes, in the simulator.

**Symptom.** Six of 20 protected members excluded a task, and three members were distant. Half of the protected entries were skipped as `small_group`, including every entry of the distant protected member, which received 35% of its pay.

**Cause.** The choice of periods counted whole quotas, but the hosts count the samples that remain after exclusions and vetoes.

**Fix.** A group that the periods shrink must reach the minimum without the members that have rules. The periods are recorded, so no replayed rule changes.

Applying that to every group was rejected: a large cooperative in which most members have rules would then wait for each distant member in every step.
It therefore applies only if the group loses more than 1/64 of its samples and has less than three times the minimum. A period can still cost a step its group if vetoes had already left it within 1/64 of the minimum, or remove two thirds of it. `tests/known_issues/test_distant_members.py` shows the second case.

The first version also examined the nodes with `operator` when the protected ones formed the group. The independent reviewer (a model) showed that one distant such node then prevented all periods.

**Tests.** `test_period_shrinks_no_group_that_depends_on_members_with_rules` and `test_period_leaves_the_others_their_minimum_group_despite_constant_vetoes`.

**Cost.** Steps wait for distant members while such a group depends on members with rules, even if those never veto.

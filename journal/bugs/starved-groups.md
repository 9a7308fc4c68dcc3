# One member's exclusion, period or small node withheld the other members' updates

**Found by** an independent tester (a model), on local clusters of release 0.4.0.

**Symptom.** Members with noise were skipped as `small_group` in most steps, in three ways that the manual ruled out:

- One member's `exclude_task` left fewer samples than the leader had planned, so it did not use another member's idle protected node.
- A distant member's period took a group of `operator` nodes below its minimum, because the leader counted protected members whose sum a veto then withheld.
- A member's protected node was too small to supply every visit, but the leader counted its whole quota.

The README listed five more cases, with vetoes, expensive profiles and a missing custodian.

**Cause.** The leader had to predict which samples would pass, and each prediction missed something that only nodes know.

**Fix.** The [noise floor](../noise-floor.md) needs no prediction: the missing noise is added after the verdicts. The group's schedule is deleted.

**Tests.** `tests/testing/simulator/test_member_independence.py` has exclusions, periods, small members, vetoes and absences, and `test_member_uses_its_other_node_while_one_lacks_its_custodian` a member with both kinds of node.
`test_member_without_a_demand_depends_only_on_its_own_custodian` and
`test_protected_member_with_an_expensive_profile_is_visited_whenever_it_is_due` cover the plan, and `tests/integration/test_noise_floor.py` a running cluster.

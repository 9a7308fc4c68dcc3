# The minimum group was decided in several places

**Found by** the independent tester of protected contributions (a model). The simulator found the trap of the discounts.

**Symptom.** Healthy members were skipped as `small_group` in most or all steps: beside distant members, with expensive profiles, or when
some members had nodes of two kinds. Empty steps committed meanwhile. Discounts could keep a group below the minimum for good.

**Cause.** The plan, the periods, the profile offsets, the choice of node and the pause reason each had their own test, or none.
A discount changed only with an applied update, which the discount itself prevented.

**Fix.** `plan_shares` decides from the kinds of ready node that each member has, and the others ask it.

- Training pauses if it admits nobody. Members with `deny_all` and withheld members no longer count toward a group.
- A member gets no period if that would cost any visit its group, counting only the expensive members that each step visits.
- Expensive members are visited in the same steps if more updates then have a group at the current discounts.
- A member with both kinds of node uses the protected one if the shares need it.
- The evidence against a member shrinks by 1/32 in each step that lacks a group to visit it in.

Visiting expensive members together in every case was rejected, because 30 other members can need 10 of them to be spread.

**Test.** `tests/orchestrator/test_minimum_group.py`, `tests/worker/test_mixed_nodes.py` and `tests/accounting/test_group_recovery.py`.

**Cost.** Every step waits for distant members that a group needs. A member's other nodes are idle while its protected one is needed.
A rightly discounted member that a group needs regains some weight. The third and fifth rules are replayed, and apply from record format version 4 on.

# One member with packet loss stalled every step, and barely trained

**Found by** the independent tester of real TCP links (a model).

**Symptom.** One of 48 protected members lost 1% of its packets under Reno. The others' steps waited up to 14 s for it, and it was then skipped as `late` or `slow_nodes`.

**Cause.** A ping waits behind the data, so a node that was receiving the model looked stopped. The worker then tried each sibling with a whole timeout and a whole model.
It discarded the complete replies of the earlier attempts, although their visit was still open.

**Fix.** All attempts of a visit share one deadline, and any complete reply counts until the visit closes. A transfer that progresses extends the deadline, and the leader spaces such visits so that they take 15% of the time. An agent's link also selects BBR where the host offers it. Without BBR, such a member still trains only rarely.
[Slow links](../slow-links.md) has the design, the measurements and what failed.

**Tests.** `test_attempts_share_one_deadline_and_the_next_step_waits_for_none`, `test_reply_after_its_timeout_completes_an_open_visit_and_no_other_counts`,
and `test_lossy_member_trains_in_rarer_visits_and_costs_the_others_a_bounded_share`.

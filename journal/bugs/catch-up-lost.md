# Returning members lost their catch-up

**Found by** the independent core tester (a model), with three triggers.

**Symptom.** Three of four members revoked their nodes and enrolled them again during the pause. No step ran, and the fourth received 96% of
the next month. A group that regained its minimum without a reconnection never trained either. New held-out samples cut a catch-up from 1,836 steps to 225.

**Cause.** An entry with `no_data` counted as an abstention. Connected members without a group used up their 32 failed steps at once.
The length of the catch-up was part of the state of convergence, which new samples and model changes reset.

**Fix.** `no_data` is an absence for a member that has had data. A member counts as returning only when it also has its group.
`Progress.catch_up_version` outlasts the reset. A return waits for nine tenths of the members even if it comes with new data.

The tester's leads showed two more cases. A member that had used up its failed steps was never tried again; each reconnection now gives it
another step. Rare visits to a member with `slow_nodes` counted as returns and prevented the pause, so that reason no longer begins an absence.

**Limit.** Founders that report their first data after the pause get only an ordinary resumption. Counting them as absent was rejected,
because members that never supply data would then cause a permanent outage, in which nobody catches up. A failing node that recovers
without a reconnection is not tried again, because periodic tries would be paid steps without end.

**Tests.** `tests/accounting/test_attendance.py`. `tests/known_issues/test_accounting.py` shows the limits.

**Cost.** If half of the members withdraw their data for good, the others' changes wait for the operator or for two ends of months.

**Later finds** of the independent privacy tester (a model). Connected members that had never had a minimum group counted as an outage, so one member's return waited for them,
and all new data waited with it. They are no longer awaited, unless the standings show that they once trained. A reconnection was also forgotten after one step,
even if the member was not due in it. `test_connected_members_that_never_had_a_group_block_no_return_or_change` and `tests/orchestrator/test_reconnections.py` show both. A reconnection can now cause as many steps as its member needs to become due.
An independent review (by a model) showed that such a member still blocked a return while it was offline, and that their permanent outage timed out the wait for nine tenths.
Members that never trained now delay only the return of their like, and only the timeout of a member that has trained ends that wait.

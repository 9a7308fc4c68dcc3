# The timeout of a few members ended the wait for all others

**Found by** an independent reviewer of the step fixes (a model), by reading. Tests confirmed all three cases.

**Symptom.** The first two cases need a cooperative in which half of the members have never trained, and two ends of months.

- Once one trained member had been absent that long, new data started paid steps without nine tenths of the others.
- After a later outage of the trained members, a return started paid steps as soon as a majority was connected.
- A failing member that restarted its agent during the pause was not tried again if that one step skipped it as `slow_nodes`.

**Cause.** Members that never train keep the outage open, and any timed-out member switched off a wait for everybody.
The leader forgot a reconnection at the member's next due step, although a `slow_nodes` entry means that no visit was tried.

**Fix.** A timed-out member only leaves the awaited sets. A majority is enough only if at least half of the trained members have timed out,
and a return awaits the other absent members if they are at least half of the rest. The reconnection lasts until a visit is scheduled. No record changes.

**Tests.** The two tests with `keeps_the_wait` in their names in `tests/accounting/test_attendance.py`, and `tests/orchestrator/test_reconnections.py`.

**Cost.** A slow member's reconnection now runs steps until its next visit, instead of one step.

**What remains.** While the first outage stays open, the members of a later one get 200 steps after their return, not nine times the steps that they missed.
`tests/known_issues/test_accounting.py` shows that. A fix needs a second outage in the replayed attendance, and was not attempted.

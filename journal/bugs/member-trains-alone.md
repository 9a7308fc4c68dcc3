# One member could be paid for training alone without end

**Found by** an independent reviewer of the pause on convergence (a model). Its developer (a model) found the further triggers.

**Symptom.** A member that resumed training kept it running after the others proved to be offline. During an outage, a member
that reported new data every 100 steps prevented the pause altogether. Members that had left long before an outage kept the
others from catching up after it.

**Cause.** Only a converged model waited for the members, and every change ended the convergence with its first step. The awaited
members were unknown before the first convergence, and a model change forgot them.

**Fix.** `Progress.quorum_version` is the version at which training would have paused without the members' changes and returns.
Every later step needs a majority, until the model improves or the operator resumes training. The first step's timeouts reveal silent
agents, so only the steps in flight commit. `Attendance.outage_step` tells which members went missing together. They count toward that
majority until two months have ended, and those that had left before do not.

An independent review (by a model) showed that negligible gains still cleared `quorum_version`, because each gave a new best version.
A gain must now also count for convergence. Members without their minimum group no longer count toward the majority in an outage.

**Rejected.** Requiring nine tenths in every step would let one restart stop a small cooperative. Ending every wait after a timeout
would let a member train alone in any long pause, so the operator decides about members that took part until a pause.
A timeout of 14 days depended on the leader's clock alone, so the calendar replaced it.
Pinging idle agents shortens the time in which a silent one counts as connected, but cannot remove it.

**Limit.** Absent members never stop a model that improves, and its plateau runs to the end. A member that is alone in those steps
keeps their pay if most members never return, or if they are more than the 10,000 steps of a catch-up can outweigh.

**Tests.** `tests/accounting/test_attendance.py` and `tests/e2e/test_silent_member.py`. `tests/known_issues/test_accounting.py` shows the limit.

**Cost.** A resumption stops while half of the members are offline, which is one member of two. Snapshots have two more fields.

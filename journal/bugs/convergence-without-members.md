# Training converged without most members, and never resumed

**Found by** the independent backup, protected, money, operator and core testers (all models), each with another trigger.

**Symptom.** The first member to confirm after a restore trained alone until the pause. The others' confirmations did not end it,
and the first member received 87% of every following month. A custodian outage, a readmission, a late `node update-model` and silent
agents ended in the same state. Conversely, a distant member that had long been offline blocked a resumption.

**Cause.** Convergence read only the losses, and only certain control events resumed training. The set of awaited members came from one
step, in which a distant member is `not_due` whether or not it is connected.

**Fix.** `accounting/attendance.py` derives from the entries who has been missing since when. A member that has missed 100 steps ends the
pause when it can take part again, and its first entry restarts the plateau. If at least half were missing, nine tenths of all members
must connect, and training then runs nine times as long as it did without them, up to 10,000 steps. A connected member that keeps
failing delays the pause by at most 32 steps. Records before format version 4 replay as before.

**Rejected.** Adding confirmations to the events that resume training misses outages, which have no event, and leaves the first member
several times the others' samples. Ignoring the plateau while members are missing lets the rest earn without end.
The first version made every resumption wait for an absent half. An independent review (by a model) showed that new data then never
trained, so only a return waits for them.

**Tests.** `tests/accounting/test_attendance.py` and `tests/e2e/test_returning_member.py`.

**Cost.** The leader and the replicas decode each step's entries once more. The extra steps overfit the latest model; the best version
is kept. One of a few late members still gets only the 200 steps of an ordinary resumption.

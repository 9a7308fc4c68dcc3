# The audit accepted alternating schedules of expensive profiles

**Found by** an independent review of the tests (by a model).

**Symptom.** A service that alternated between the spread and the aligned schedule could skip a member in every step, and pass the audit.
A visit in a step that the member should have missed passed too.

**Cause.** The audit inferred each step's schedule from its skips, and compared it with no other step.

**Fix.** A record has `is_aligned`, and replicas and the audit check skips and visits against it. It may change only between the cycles of
all expensive members, or at a multiple of 256 steps. Alignment moves no visit across such a step, so each member has one visit per cycle.

**Rejected.** Aligning every record of format version 4 starves members whose group needs the expensive ones to be spread.
Deriving the schedule from the control state fails because that does not say which nodes need a group.

**Test.** `tests/testing/test_alternating_schedules.py`.

**Cost.** Records have one more field. A group can wait for its schedule for one cycle, at most 255 steps.

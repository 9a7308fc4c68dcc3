# A member whose round trip grows beyond a second is never visited

**Found by** the review of the documented promises (a model). It remains open.

**Symptom.** In the simulator, a member whose round trip grew to 1.1 s or more during training stayed `unresponsive`; at 0.9 s it trained.
One that had 1.8 s from the cluster's first step on was visited, also after a failover, because that step has a longer timeout.

**Cause.** Only a completed visit measures the round trip, and a visit fails one second after its expected duration.

**Not built.** Extending the timeout by the measured ping would let any member make a step wait for two seconds, which in a small cooperative is every step.
The operator can make that choice with `min_deadline_seconds`.

**Test.** `tests/known_issues/test_distant_members.py`, as an expected failure.

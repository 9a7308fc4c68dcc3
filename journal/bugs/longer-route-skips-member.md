# A member missed steps long after its round trip had grown

**Found by** the simulator, in seed 7000507 and the protected, projected seed 7200981 of release 0.5.0.

**Symptom.** A round trip grew from under 0.05 to 0.48 s. The member completed six or more visits, and was then skipped as `late`, 12 s after the change.

**Cause.** The grace period and the silence timeout added the leader's distance, which is the least of eight visits. That is right for periods. Each of those visits had survived only because the step's other visits were long enough.

**Fix.** The timers use the least of the latest three round trips. The worker also extends a node's timers by the excess of its latest round trip, if that is short enough for the node to be readmitted anyway.
We did not follow longer ones, because a node that is delayed by seconds would then be awaited in every step. The straggler model's rates are unchanged for 400 and 2,000 members, in three seeds each.

The one visit during which a round trip jumps beyond the grace period can still be skipped, since nothing distinguishes that from a stopped node. Its samples join the backlog.

**Tests.** `tests/testing/simulator/test_route_changes.py`. It keeps both seeds, but they draw other faults since the protocol changed, so its first test fixes the changes of the route.

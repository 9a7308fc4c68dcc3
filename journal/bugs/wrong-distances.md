# Nearby members got periods, and a distant standby counted as slow

**Found by** the reviewer of the journal (a model), in the records of the fault campaigns and of the simulator.

**Symptoms.** After a takeover or a custodian outage, three congested visits gave a nearby member a period.
A member whose nearby node kept failing was skipped as `slow_nodes`, although its distant node alone would have been healthy.
Nodes that only differ in distance caused no skip in the simulator, because pings already select the nearer one.

**Causes.** A distance is the least of eight round trips, but three sufficed while there were no more.
And each change to the distant node counted as a spike of the member's round trip.

**Fixes.** A member of period 1 keeps it until eight round trips are known. The leader also keeps each node's round trips,
and a member whose last eight visits used several nodes is as distant as the farthest of them.

The campaigns were not repeated. A new leader gave [large visits](deadlines-never-recovered.md), such as protected ones with probes, the timeout of a typical one,
which may explain their healthy members that were `late`. Simulated restarts of leaders and of stalling workers skipped nobody.

**Tests.** `test_short_congestion_after_a_takeover_gives_no_member_a_period` and `test_distant_standby_of_an_unreliable_nearby_node_is_not_slow`.

**Cost.** Five more steps wait for a distant member that joins.

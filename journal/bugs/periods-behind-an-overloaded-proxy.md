# Periods behind an overloaded proxy made runs invalid

Two tests with partitions failed in the whole suite, at a load of about 100 on 32 cores, because a member without latency had a period of 2 or 4.

## Cause

In a workload with partitions, every connection passes through a proxy in the benchmark's own event loop. With the same test confined to one core, 1,210 of 1,318 measured round trips exceeded 60 ms.
So the members really were distant, and the leader was right. The check assumed the workload's latency, which was 0.

The first guess was that a later ping resets the socket's time of last data, and so hides a node's wait for a core. Only 89 of those 1,210 visits had such a ping.

## Fix

The check adds the proxy's delay in each direction to the round trip. It takes that from the history: the traffic shares the event loop, and its first attempts start as late as the proxy relays.
In a short run on one core, their median delays of 42 and 182 ms went with median round trips of 50 and 145 ms. The longest median of any second counts, so a single stall excuses nothing.
A run without partitions, or whose event loop is prompt, is checked as before. The failed runs themselves were no longer available to check again.

A proxy in its own process would be late less often, but the check would still depend on the machine's load.

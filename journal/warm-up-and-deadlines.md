# Warm-up, deadlines and one member's delays

All runs with real processes shared a 32-core machine with a load average of 80 to 300. Their counts of skipped members
are meaningful; their times are only upper bounds.

## Warm-up

After every process of a 100-member cluster restarted, the first four steps skipped 98, 95, 63 and 10 healthy members:
training began with the first agent. A returning worker was merely avoided, so one member that was ready only there
forced it into the epoch while it was cold.

| Option | Result |
| --- | --- |
| A fixed delay after each election | Not built: it would lengthen every failover. |
| The orchestrator infers a cold worker from a reconnection | The earlier design. A new leader cannot know, and a host that starts late never reconnects. |
| Workers report the last epoch in which they trained | Chosen. No member was absent after the same restart. |

While a worker warms up, agents get the union of the routes with and without it. Each admission costs an epoch, so ready
workers wait up to 5 s for the others. A joining host still reads the model from the replicas while the others wait: a
checkpoint and up to 8 weight vectors. Receiving it from another host was not built.

Wrong guess: that the reported epoch made the reconnection flag redundant. A new leader then waited 0.5 s for the status of
a paused worker whose connection had been accepted again: 2.7 to 2.9 s instead of 2.2 to 2.4 s over 8 simulated seeds.

A member whose nodes read files has no quota before it reports a size, so a new cooperative's warm-up expected nobody: step 0
paid 2 of 13 members. At the genesis it now expects every member with a node that has never reported, until no agent has connected
for 60 s. Later starts do not wait for such members. An agent that connects while it indexes would need no timeout, but was not built.

## Deadlines

Every limit now has a floor in typical visits. The leader supplies that median, because on a small shard one member could
set the worker's own. With MiniLM, 24 members of two nodes each and 12 cores:

| Ping timeout, silence timeout and deadline, in typical visits | Steps | Skipped as late | Siblings used in step 0 |
| --- | --- | --- | --- |
| None | 24 | 3 | 8 |
| 0.4, 1, 1 | 14 | 1 | 4 |
| 1, 2, 2 | 18 | 0, but 10 healthy nodes timed out | 4 |
| 1, 2, 4 (chosen) | 13 | 0 | 6 |

Wrong guess: that only a cluster's first step lacks measurements. A joining worker lacks them too, as does a dedicated
coordinator when it gets its first member. Both used the 10 s limit, the likely cause of one 10.4 s gap.

## One slow member

A gradient may be at most `max_staleness` steps old, so the others must wait for every contribution of a very slow member.
The leader charges that wait to the member, and skips the member while its debt is too large. In the simulator, one of five
members has a round trip of 0.9 s (three seeds, 60 virtual seconds, 9.6 steps/s without that round trip):

| `max_staleness` | Steps/s before | With the budget | The member's contributions per minute |
| --- | --- | --- | --- |
| 4 | 2.7 to 5.3 | 9.4 | 2 to 4 |
| 0 | 0.8 to 1.1 | 9.1 to 9.4 | 2 |

Wrong guess: charging every delay in full. One slow step at start-up then suspended healthy members for minutes. A charge
is now at most 0.5 s until the debt is near its limit.

Visits within 0.7 s of the typical one never lead to a suspension, since honest distant members need that long. Such a member
can still hold the others to `max_staleness + 1` steps per visit. Several slow members each get their own 3%.

## Commit gaps

`workloads/restarts.toml`, reduced to 100 members, 200 agents and 8 workers. The three runs used successive versions of this
design, and the machine's load hides any difference between them. Separate machines were not measured.

| Fault | Before, s | Three runs after, s |
| --- | --- | --- |
| A worker is paused | 1.8 | 1.3, 2.2, 2.2 |
| Half of the workers are killed | 1.3 | 1.3, 5.2, 3.3 |
| A tenth of the agents restart | 1.2 | 10.4, 1.2, 1.6 |
| The leader is killed twice | 2.1 | 3.5, 1.7, 3.1 |

# Routes and assignment of members to workers

## Problem

Agents only dial out, so a member can be served only by a worker to which it is already connected. When a worker
fails, its members must move within the 3 s commit gap, and a new leader must not make 2,000 agents reconnect. The
largest shard sets the step time, so shards must also be even.

## Options

1. One connection per agent, reassigned on failure. Every member of a failed worker is skipped until its agents
   notice and complete a TLS handshake. Not built.
2. Balanced routes stored in etcd. Exact balance, but one more replicated structure with its own fencing. Not built.
3. Two connections per agent, chosen by rendezvous hashing, and a choice between the two in each step.

Largest shard with option 3, all members ready, one worker per host:

| Members x workers | Mean | Always the first worker | Less loaded so far | Also counting unassigned members as halves |
| --- | --- | --- | --- | --- |
| 400 x 8 | 50 | 67 | 51 | 51 |
| 400 x 32 | 12.5 | 19 | 14 | 13 |
| 2,000 x 32 | 62.5 | 81 | 64 | 63 |

Hashing alone costs 30 to 50%. The second connection, which failover needs anyway, removes nearly all of that.
Assignment takes 3.6 ms at 2,000 members. Losing one of 32 workers changed 122 of 2,000 routes.

## Choice

Option 3 with the last column. It needs no stored state. Here load is the member count;
the [assignment](#routes-and-assignment) later replaced it with measured costs and speeds.

## The design in release 0.5.0

### Hosts

A **host** is a group of workers that have the same address and region, and whose user, group and namespaces let them share memory. They keep models, updates and gradients there,
so a member's update never leaves its host. The **collective** adds the sums of all hosts, and every host receives the same bits.

### Routes and assignment

A member's **route** is two workers, on different hosts and in its region if possible. Its agents stay connected to both. When one of the two changes, a worker reroutes 20 agents per second, so that handshakes do not delay steps.

A worker that starts or returns first **warms up**: it gets no work until it has loaded its assets and agents have stopped connecting to it, for at most a minute.
If all workers have just started, training waits for this, and the status shows `warm_up`.

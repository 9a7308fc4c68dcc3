# The leader at 4,000 members

## Problem

On 32 hosts, 4,000 members trained at 0.4 to 0.6 steps/s with three quarters of the cores idle. The leader was 70% busy, and spent 58% of that in `Membership.update_routes`.
Every profile edit and every change of a worker's status made it recompute all routes, shards and limits in Python, and at that size almost every step has both.

`experiments.leader_cost` drives the production `Pipeline` with 96 stand-in workers, one edit per step and the reference workload's failures. Each figure is from one run on a busy machine.

| Per step, with two nodes per member | Before | After |
| --- | --- | --- |
| Routes, shards and ready nodes, ms | 130 | 10 |
| Planning, ms | 52 | 14 |
| Merging and inspecting entries, ms | 41 | 21 |
| Scores, the record and the commit, ms | 17 | 15 |
| **The leader in total, ms** | **241** | **62** |
| The same with one node per member, whose failures change the statuses | 674 | 113, under the profiler |
| Plans, KB | 9,739 | 255 |
| One worker decodes its plan, ms | 1.1 | 0.07 |

| Per epoch | Before | After |
| --- | --- | --- |
| A new leader ranks the workers, ms | 1,035 | 19 |
| `StartEpoch` to all workers, MB | 88, and more with keys and tokens | The pending events |
| One worker decodes it, ms | 94 | It hashes its own state |

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Where does rebalancing run? | A thread; a process; the event loop, on arrays | Arrays. A thread holds the interpreter's lock, and a process needs a second copy of the state. One assignment takes 2.6 ms instead of 112 under the profiler, and loops in Python only over the members that gain from a move. |
| When do members move? | Whenever any member must; only for a gain of 8% | The second, also at the start of an epoch. One displaced member used to apply every marginal move, and each move costs a protected node a whole model. |
| How is the control state read? | Again after each event; by event type; by comparing members | By comparison, which needs no list of event types and also works backward, after an abort. Unchanged members are the same objects, so it takes about 1 ms. |
| What does a worker's plan contain? | Packed arrays; a struct per member; a dictionary per field | Dictionaries, which left every reader unchanged and cost the leader about 6 ms. The leader also names each host's skills, for which every coordinator had read all members. |
| How does a worker get the control state of an epoch? | Whole; compressed; from its own | From its own, checked by a digest because a restore reuses sequences. On a cluster, sending it whole stalled the leader for more than its failure timeout, so the two orchestrators deposed each other. |

Routes now hash members and workers separately and mix the two, so they differ from those of release 0.4.0. Agents follow the new ones as after any change of the workers.

## What remains

The leader's 62 ms allow 16 steps/s, and only about 35 of them can delay a step, when its plan is not sent ahead. The largest parts are the estimates of durations (7 ms), the record's compression and the standings.
A change of any node's data still allocates the whole batch again, in 40 ms. Probing 96 workers takes another 7% of a core.

# Hedged visits and scorer slots

## Problem

With 400 visits per step and 6% of agents absent or delayed, nearly every step would meet a straggler. A worker
must also survive a scorer that is paused while it holds a tensor.

## Who chooses the node

The orchestrator could choose each member's node, but it would need the state of 2,000 connections, one round
trip late. The plan therefore carries the quota and every node's cursor, and the worker takes the first
responsive node in a seeded, size-weighted order. A node that was hedged is avoided until it answers a ping
quickly, so a straggler costs one hedge per episode and not one per step.

Deadlines use the median of a member's last nine exchanges. A mean would let one 5 s reply raise the
member's hedging delay for many steps. The member's own history counts only up to 0.5 s above the typical
member's, and the typical latency is included so that an overloaded machine does not make everyone late.

## Members with one node

With 2,000 such members, a step took 3.7 s for 1.5 s of work. We blamed the first deadline of each new straggler, but the
code had two larger costs. A worker without a history of a member gave it a deadline of over 2 s, and a member moves to such a
worker exactly when it has timed out on the other. A delayed node also returned as soon as a ping beat that deadline, and then
held every step for two delays.

Now the hedging delay also triggers a ping, which separates a silent node from one that is computing. A silent node
fails at `min_deadline_seconds`, and an excluded one returns only when it answers a ping within that time. The price is that
a node whose round trip exceeds 1 s needs a higher `min_deadline_seconds`.

Steps/s on 8-core virtual machines with client traffic, each pair on one machine with one seed. The changes, including the
[limit on the hedging delay](orchestrator-failover.md#the-slow-first-step), were measured only together.

| Workload | Before | After |
| --- | --- | --- |
| 500 members with one node, straggler episodes of 10 s, direct | 0.38, 0.36, 0.38 | 0.78, 0.47, 0.58 |
| 100 members, of which 10 answer 200 ms late and 10 with one node 600 ms late, direct | 0.72 | 0.77 |
| 100 members with five nodes, sampled | 4.4, 4.8, 5.5, 4.8 | 5.7, 4.5, 5.4, 5.7 |

Every run met the participation limits for healthy members, the distant ones included. The first sampled run after the
change was invalid for its loss, 0.32 at step 120, with a quarter of the reference batch size. A step that meets a new
straggler without a sibling still takes at least 1 s.

## Scorer memory

One option is a ring of shared slots for all scorers, with a checksum of the copied tensor in each reply. The
chosen one gives each scorer private slots that are rewritten only after it has answered. It costs one
vector addition per job, which the scorer would have done anyway, and it needs no checksum because the race
cannot occur. The ring was not built. A silent scorer's jobs are repeated on a sibling.

## Starved scorers

A `SCHED_IDLE` process gets 0.3% of a core that another process wants. With two busy loops beside it on two cores, the
demo reached fewer than 20 steps in 190 s; alone, it finishes in 37 s. We had documented this as a limit, but a shared
host or a container is an ordinary place to run the demo.

An unprivileged process cannot raise its priority again. The worker therefore samples each scorer twice a second, and
replaces one that is runnable for 3 s while it and the worker use under 15% of a core. Without the worker's share, a long
traversal also counted as starvation. The replacement lowers its priority after 60 s, so a
burst of load does not cost request latency for good. The same demo now takes 86 s. Measuring inside the scorer was
rejected on paper: one starved pass takes 8 s for the stand-in and minutes for a larger model.

## The design in release 0.5.0

### If one of your nodes is slow or stops

When a node takes clearly longer than your recent visits did, the service also asks another of your nodes, and uses the first answer.
If your visits alternate between a nearby and a distant node, you count as distant.
A second node is therefore the best protection of your pay. One with the same rows is used only as a standby.
If your remaining nodes have few rows, you are skipped often enough that those rows are used at most twice as often as a typical member's.
Beside a larger node that is slow, the small ones take over only that many of its visits, and the service waits for it in the others.

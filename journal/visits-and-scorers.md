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
replaces one that is runnable for 3 s with under 5% of a core. The replacement lowers its priority after 60 s, so a
burst of load does not cost request latency for good. The same demo now takes 86 s. Measuring inside the scorer was
rejected on paper: one starved pass takes 8 s for the stand-in and minutes for a larger model.

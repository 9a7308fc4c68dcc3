# The control log and repeated transactions

## Problem

A step must use every profile edit acknowledged before it began, and an audit must be able to verify that later. Every
API request needs a linearizable view of the same state. The etcd client hedges requests to survive a paused member, so
any transaction can execute twice, or long after its caller timed out.

The options below were compared by calculation and fault tests; only the chosen ones were built.

## Representation

| Option | Keys read per begin or API request | History |
| --- | --- | --- |
| One key per member, node and token | About 2,800 at 400 members | Lost when etcd compacts |
| One key for the whole state | 1, rewritten in full by every edit | Lost when etcd compacts |
| A dense log of events (chosen) | The new events, usually none | Embedded in the hash chain |

A reader applies new events to its cached state, so a view is one transaction, shared by all requests that arrived before
it was sent. Sharing a transaction already in flight would return stale reads. Appends are serialized by compare-and-swap,
with up to 100 changes in one. While no step commits, nothing is trimmed, so pending events have a limit, from which
resuming, revocations and a member's first edit are exempt.

Measured once, on three loopback replicas during training, with the 32-core machine at a load average above 70: a view took
6.7 ms (p99 25 ms) and an append 15 ms (p99 43 ms). Two contending clients appended 2,000 concurrent changes in 1.1 s.

## Repetition

Every write falsifies one of its own conditions. That is necessary and was not sufficient:

- **A condition can become true again.** An append requires that its `effective_step` has not begun. An election aborts
  begun steps, so a copy of an append that had failed can succeed later. Revalidating after a failure would then refuse an
  edit that took effect. All attempts now compete for one sequence number under one identifier, until someone holds it.
- **A repeated begin** could return the revision of its first execution. That would omit edits acknowledged between the
  two, although no member had been visited yet. It returns its own, later snapshot.
- **Resetting the begun step to zero** at an election needs no knowledge of the head, but lets a delayed append promise an
  `effective_step` that has already committed. The election is conditional on the head and resets to it.
- **A process can fence itself.** Three of 30 random fault schedules ran an election with an unknown outcome between the
  next attempt's read and write. That is safe, and callers must read the leader again.
- **A restore restarts revisions.** Comparing revisions only within one epoch would skip the pin check at every failover,
  where it matters most. A restore instead moves the epoch to the next multiple of 10^9.

## Ending a month

One compare-and-swap on the head fails whenever a commit lands within a round trip: always, at 30 commits/s and 80 ms.
Blocking commits would leave training stopped if the caller crashed. So one transaction marks the month as ending, and a
second records a head read together with that mark. Any reader that sees the mark performs the second before it answers, so
no step is ever reported in two months. A test commits during every round trip, and the month still ends.

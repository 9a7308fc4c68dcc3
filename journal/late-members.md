# Late members

**Superseded** by [periods](periods.md).

## Problem

Every step of 0.1.0 waited for two round trips to its slowest member. With members on the internet, that gave 1.4 steps/s.

## First design: a constant lag by distance

Each distant member's visits started as many steps early as its round trip needed, up to 4 versions and half of the batch. Steps to the
loss target did not suffer (63 to 69 on several hosts, against 68 to 72 for 0.1.0).

| `workloads/internet.toml`, 32 cores, one 22 s run each | Median step, ms |
| --- | --- |
| Lag if a visit exceeds half a step; local visits from 10 ms | 243 |
| From a quarter of a step; local visits from 25 ms | 219 |
| Lagging visits start when the worker's step ends | 224 |

**It paid distant members almost nothing.** An independent check found that on a real cluster, 2 members at 200 ms
earned 17% as much as 18 identical nearby ones, and less than zero after step 100. We had assumed that a stale gradient is worth
about as much as a fresh one, because the model learns as fast. But most of a score is earned by undoing the previous step's
overshoot, which a stale gradient has not seen. With 400 members and half of them lagging, the mean score was 314,757 at lag 0
and -25,166 at lag 1.

| Remedy | Outcome |
| --- | --- |
| Score a late update at its own model version | Rejected: all members of a step must be scored at the same model, the one that their updates change. |
| Correct a stale gradient with the change of a reference gradient | Rejected: a member without data could collect the correction's score, and members could not verify it. |
| Add the mean difference between lags at settlement | Rejected: a member that is alone at its lag would get the average pay for any data. |
| **Every member lags equally often** | Built, and the default. |

## The default: alternating halves

The slower and the faster half of the batch take turns to lag by one version. A distant member receives the requests for
two steps together, so only every second step waits for it, and for one round trip. In three runs with 400 members, each
member lagged in 47 to 51% of its steps. A nearby member's second request is sent when its worker's step ends, which fills
the wait for the next model ([its own gain](collective.md#measurements)).

This cannot reach four times the old rate: two steps take at least the slowest round trip plus one fast step.
`max_staleness` of 2 or more selects the constant lags, for a cooperative that accepts their effect on pay.

What remains:

- A modified node could fail its early visits and so be fresh in every step. Only the settlement's limit on pay per sample
  bounds that gain.
- A member up to 0.7 s slower than the typical one delays every second step, and is never [suspended](warm-up-and-deadlines.md).
- Of 10,810 simulator seeds, nine commit no step with every member within 45 s of the last fault: 102325, 104779, 105212, 105292, 109266, 109926, 109968,
  111604 and 112900. In the first three, two healthy members with round trips of 0.37 to 0.53 s are suspended in turn. This is not fixed.
  Seed 112687 found that two workers could give their visits to one node the same key; a key now contains the worker's name.

## Deferral

A node that becomes slow delays its step until a sibling answers. A worker that waits only for such visits asks the
orchestrator to close the step without them, and they join the next one. A step defers at most 0.8% of its members, and a
member once in 32 steps, so that participation stays above 99% and 95%. Its own gain was not measured.

## Local visits

A node that returned the whole gradient could choose the trunk's part freely, and would give the duplicate detection no
activations. So it returns what a split visit does, in one reply, and the worker repeats the trunk's pass. That also saves 360 KB
per visit. A local visit still [costs more CPU time](host-arena.md#each-change-by-itself), so it must save at least 25 ms.

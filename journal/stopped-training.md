# Reporting members and tasks that have stopped training

## Problem

Three protected members that alone held a task never trained. Steps committed, the status said "running", no alert fired, and their preflight passed.

## Members

A member has stopped once 100 steps have skipped it, or have vetoed its update without applying one. `deny_all` is a choice, and does not count.
Both runs are replayed from the records, so a failover does not reset them. The status has only the count, because every member can read it.

## Tasks

The ledger does not know a member's tasks, and a protected node hides them. Two tests on the held-out losses were tried, with
`experiments/convergence.py` on CLINC150: the stand-in model, 8 members, 10 tasks, 800 steps and seeds 21 and 22.

| Scenario | Loss within a tenth of an untrained model's, from step 200 | Largest rise since the best version, relative to the median task's: the first task | The other tasks |
| --- | --- | --- | --- |
| Plain | Never | 1.16, 1.39 | 1.44, 1.39 |
| A fifth of the data | Never | 0.93, 1.00 | 1.34, 1.35 |
| The first task has no data | That task, in every measurement | 1.17, 1.25 | 1.35, 1.37 |
| It loses its data at step 60 | Never | 1.04, 1.06 | 1.39, 1.25 |

The first test is kept. The second was the wrong guess, and was committed with a limit of 1.5 before it was measured: a task without data
mostly stays where it was, while tasks with data overfit. It found no lost task, and healthy ones came close to the limit.

A task is also reported when every member that still trains excludes it, which needs no losses. A learned task whose only members stop is
not reported, but those members are. Naming it would need nodes to disclose their tasks.

## The preflight

A worker refuses a preflight, but not an agent, if the member must still confirm its profile, or if the node demands more members than the
cooperative has. A demand that only the members with noise cannot meet still passes, because no worker knows the disclosures of absent nodes.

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

The untrained loss of a task with its own head depends on its samples, such as on their number of tags. It was first replaced by an upper bound, which no
loss reaches, so these kinds were never reported. The held-out pass now also computes the loss of a new head that ignores the text, and the record stores it.
The first measured loss would not do: a pretrained model starts far below it, and after a model change the first loss is a trained one.

A task is also reported when every member that still trains excludes it, which needs no losses.

### A learned task that loses its data

A worker sees the tasks of a consenting node's samples. Each record therefore lists the tasks that no applied update can have had, and 100 such steps in a row report the task.
A protected update counts for every task that its profile does not exclude.

For protected members, the weights were tried instead: without data, a task's own head should move by the noise alone. In `examples/three_professions`, with 11 protected members,
all four members with tags chose `deny_all` at step 233. The table has the range of the mean squared change per element and step, over windows of 40 steps and in units of the squared learning rate.

| Head | Steps 1 to 200 | Steps 241 to 560 |
| --- | --- | --- |
| Tagging, 455 parameters, loses its data | 2.35 to 2.46 | 2.30 to 2.36 |
| Embedding, 64 parameters, keeps its data | 2.34 to 2.40 | 2.29 to 2.44 |
| Language model, 4,288 parameters, keeps its data | 2.38 to 2.49 | 2.37 to 2.40 |

The noise hides the difference, so this was dropped. A sum of task counts through the custodian would work, but its differences would show each protected member's tasks. That case stays a known issue.

## The preflight

A worker refuses a preflight, but not an agent, if the member must still confirm its profile, or if the node demands more members than the
cooperative has. A demand that only the members with noise cannot meet still passes, because no worker knows the disclosures of absent nodes.

# Model changes

## Problem

The manifest was set at genesis. A new label meant a new ledger, without members, balances or history.

## Committing the change

Only the last option was built. The others were rejected on reading the code.

| Option | Why not |
| --- | --- |
| An ordinary event, pinned by the next step | While it is pending, the API and workers have the new manifest and the head has the old weights. Every reader needs a third state. |
| One special record | Recovery, repair, retention and backup assume a checkpoint exactly at multiples of 8. |
| Empty steps up to a multiple of 8, then the change | Those records need the old model's held-out loss, so the old model must still build. |
| The change, then empty steps up to a multiple of 8, in one commit | Chosen. It stores the weights up to 8 times. |

The command leads an epoch, which aborts the steps in flight, so the pause that was planned as a precondition is
unnecessary. The orchestrator is unchanged. The commit compares the length of the control log: an edit that is
acknowledged during the store causes a retry, which pins it before the change.

## Profiles

The ledger stores a probe's tokens, not its text. A probe therefore carries over only unchanged, never truncated.
An outdated skill keeps its name and owner, so nobody else can put a weaker probe behind a rule. An operator's probe that is
tokenized again also withholds the members that name it, because they cannot check that the text is the same.
The control state derives who is withheld, so replicas and the audit enforce it. They trust the event's converted probes
and `keeps_weights`.

## Weights

Equal shapes are not enough: two base models of one width have adapters of equal shapes. Values carry over only with the
same tokenizer and seed. Choosing between carried and initial weights by held-out loss was rejected, because a confident
model has a high loss on a new label and would be discarded.

## Measurements

One run each on a local cluster, on 32 cores with a load average of 90 to 150 from other work. The gap is from the begin of
the last step with the old model to that of the first applied step with the new one, and includes restarting all workers and agents.

| Cluster | Change | Carried | Held-out loss | Command | Gap |
| --- | --- | --- | --- | --- | --- |
| 400 members, 400 agents, 4 workers | A ninth task | 140,768 of 141,282 | 0.150 to 0.226 | 33 s | 33 s |
| | Length 32 to 48 | All | 0.147 to 0.040 | 33 s | 31 s |
| | Another vocabulary and width | None | 0.025 to 1.302 | 30 s | 25 s |
| 3 members, 3 agents, 1 worker | Stand-in to MiniLM | None | 0.496 to 1.392 | 34 s | 25 s |
| | MiniLM: a task, length 32 to 40 | 91,040 of 91,298 | 1.392 to 1.318 | 38 s | 42 s |

Each change replaces the held-out set; longer synthetic samples have more cues. Both ledgers passed the audit.

## Rows without a task

A file needs no `task` column while one task has labels. Adding a second task made all its rows invalid, on every node at once.

| Option | Result |
| --- | --- |
| Infer the task from the label | Fails for two tasks with the labels `yes` and `no`. |
| Always use the first task | Silently accepts the rows that a cooperative with several tasks refuses today. |
| A task in each node's data source | Omits validation files, probes and nodes that enroll later. |
| **`is_default` on the task, which the change sets** | Chosen. It reaches nodes with the model, and the model digest and the index already cover the tasks. |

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

## The design in release 0.5.0

### What carries over

Edit `[model]` in the cooperative file, and give `[validation]` samples for every task. The command refuses a task
without samples, because data for it would earn nothing. Then run `guildhall model change` while the ledger runs.

The change is atomic; after an interruption, repeat the command.
The ledger records it in up to 8 steps that train nothing, whose entries are skipped as `model_change`.

If `cluster` is a local cluster, the command restarts its workers and agents. For a deployment, name the output directory of `deploy generate` instead, and follow these steps:

1. Install a new base model or factory on the worker and API hosts, under a new name.
2. Run the command. It rewrites the workers' files in `hosts/*/config`.
3. Copy those files to their hosts, and restart the workers. Training resumes as soon as one worker has the new model.

A node earns nothing until its member has updated it. Announce the change, or run `guildhall training pause` until the members are ready.

A change can alter what a member's rules mean. Such a member is **withheld**: its data is not used until it [confirms its profile](../docs/models.md#members-confirm).

| What | Carries over if | Otherwise |
| --- | --- | --- |
| A trained tensor | The tokenizer, `seed`, and its name and shape are the same. Output rows follow their labels. | It has its initial values, as all do with `--reset-weights` |
| A skill's probe | A replica has it, the tokenizer is the same, and every sample's label and length still fit | Its owner registers the name again. The operator's skills in the cooperative file are registered at once. |
| A rule with a skill | The probe carries over | The member is withheld |
| A rule that omits a task | The task keeps its name and all labels, the default task stays the same, and no task for unlabelled text is added. With [other kinds](../docs/models.md#task-kinds), no task may change. | The member is withheld |
| `max_update_norm`, `max_total_skill_gain` | All trained values carry over, and only tasks or the sequence length differ | The member is withheld; its total persists |

Once a ledger has been [restored](../docs/restore.md), a change that adds a task or a label withholds every member, because a lost rule may have named it.
`--reset-weights` applies only together with another model. Otherwise the command fails, and the weights stay as they are.
If you repeat an interrupted command after training has continued, it completes the change, but reports that it did not reset the weights a second time.

The optimizer state restarts, but the learning rate's decay does not. For a new base model, set `decay_start_step` in the
[policy](../docs/configuration.md#training-policy) beyond the current step. `guildhall training policy task_weights.TASK=null` deletes a removed task's weight.

### The default task

Files need no `task` column while only one task has labels. When you add another, the first becomes the default task, so
those files keep their meaning, and rows of the new task must name it. To choose another default, set `is_default = true`
on that task. With `is_default = false` on the first one, every row must name its task. Either choice withholds the members whose rules omit a task.

### The model digest

The **model digest** covers this table, the tokenizer's content, the parameter shapes and all frozen weights
and buffers. A worker refuses an agent with another digest.

The digest does not cover code, so install the same version of a factory everywhere. The ledger records the model's float64 outputs, gradient, dropout and other noise on a fixed input.
An agent or a worker whose values differ by more than a millionth is refused, and a refused worker's scorers run no job.

If a release before 0.4.0 recorded the current model, the ledger has only coarser values until the next [model change](../docs/models.md#change-the-model). Workers then compare agents with their own values,
and training pauses while two workers differ from each other. The values that 0.4.0 recorded cover no noise but PyTorch's own dropout.

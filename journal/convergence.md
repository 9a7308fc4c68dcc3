# Convergence: when training pauses, and which version is the best

**Partly superseded** by [resumption without a quorum](resumption.md). The pause and the best version remain.

## Problem

A cooperative with real text overfits after a few hundred steps. Training went on, `model export` wrote the latest version, and
the retention policy eventually deleted the good ones. The one recorded loss could not show this: with MiniLM, accuracy stopped
rising at step 160 while the mean held-out loss kept falling, because it included the masked-token task.

## Design

A record that measures the held-out loss now also has each task's mean. `accounting/steps/progress.py` folds the records into the best
version and the state of convergence. Replicas keep that state in their snapshots, and the leader advances its own copy as it commits.

- **Comparison.** Two sets of losses differ by the sum of the tasks' relative changes, in which a rise counts twice.
- **Best version.** A measured version replaces the best one if that sum favors it. No loss counts as higher than its first value,
  so the drift of a task without data has no effect.
- **Pause.** Moving averages over 32 steps must beat those of the last improvement by 0.002 within 200 steps, or within half of the steps up to it.
- **Resumption.** The control state has the sequence of the last change that can help. The pause holds while that equals the committed one.

The pause is not an event. An event would need a writer, a rule for two leaders that both write it, and a second event to end it,
which would race with the change that ends it. A function of the committed state needs none of these.

## Measurements

`experiments/convergence.py` trains the stand-in model on CLINC150 with 8 members, 10 tasks and 1,024 held-out samples, and continues
past the pause. Losses are means over the labelled tasks that have data. Runs have different lengths because they had a time limit.

| Scenario, seed | Steps | Lowest loss (version) | Best version's loss (version) | Pause at | Lowest loss from the pause on |
| --- | --- | --- | --- | --- | --- |
| Plain, 1 | 1,184 | 0.764 (304) | 0.764 (304) | 512 | 0.888 |
| Plain, 2 | 1,600 | 0.710 (432) | 0.710 (432) | 656 | 0.893 |
| A fifth of the data, 1 | 784 | 1.316 (85) | 1.316 (85) | 336 | 2.332 |
| A fifth of the learning rate, 1 | 1,072 | 0.788 (1,056) | 0.788 (1,056) | none | |
| A fifth of the learning rate, 2 | 1,120 | 0.733 (1,072) | 0.733 (1,072) | none | |
| With a masked-token task, 1 | 528 | 0.603 (400) | 0.603 (400) | none yet | |
| With a masked-token task, 2 | 1,200 | 0.669 (400) | 0.669 (400) | 656 | 0.785 |
| One task without data, 1 | 1,040 | 0.762 (384) | 0.762 (384) | 528 | 0.819 |
| One task without data, 2 | 1,264 | 0.670 (432) | 0.682 (288) | 608 | 0.781 |
| One task excluded from step 60, 1 | 944 | 0.753 (304) | 0.782 (256) | 512 | 0.838 |
| One task excluded until step 800, 1 | 1,600 | 0.912 (832) | 0.932 (816) | 528, then 1,088 | 1.077 |

No run came back to its lowest loss after a pause without new data. The best version is within 3.9% of the lowest loss, and the
version at the pause is 15 to 77% above it.

The weight of a rise was chosen on these same runs:

| Weight | Best version above the lowest loss, worst run | Remark |
| --- | --- | --- |
| 1 | 2.1% | Any task that falls as fast as another rises hides it |
| 2 (chosen) | 3.9% | |
| 3 | 2.8% | Paused the second plain run at 480, 48 steps after its lowest loss |
| 4 | 5.7% | The same |

## What the losses cannot tell

A task that has lost its data rises as an overfitted one does, and the ledger does not know which tasks a member has. A rise therefore counts
only after the task has fallen by 10%, and a departure, a smaller dataset or a new veto requires that fall again. This errs toward
training on. The best version ignores these changes, so that one profile edit cannot make an overfitted version the default export.

These cases remain:

- A task that falls more than twice as fast as another rises, in relative terms, keeps training running.
- After a veto that is added near the optimum, or after a model change, training pauses only when no task improves.
- If the only member with some task goes offline, that task's rise can pause training until it returns.
- A vetoed task that the model forgets can keep the best version at one from before the veto.

## Resumption waited for the members

This was the rule of releases 0.3.0 and 0.4.0. [Resumption without a quorum](resumption.md) replaced it.

Members may stop their agents during a pause. One that then appended a row trained alone, and earned 186 to 197% of a clean member's pay with 200 steps, and
362 to 373% with 600. It could repeat that for a whole month. Only the chosen option was built.

| Option | Problem |
| --- | --- |
| Weight a month by its share of present members | A month can hold millions of such steps beside a few thousand real ones, so any factor leaves the gain unbounded. |
| Do not pay steps in which most members are absent | Nobody is paid if most members are absent while the model learns. Restricting it to steps after convergence makes every checker of a settlement repeat the detection of convergence. |
| Wait for a share of all members with data | Members that have been offline for a long time would prevent every resumption. |
| **Wait for nine tenths of the members that took part in the step that converged** | One of fewer than ten members can delay a joiner until the operator resumes training. |

The steps that embed 256 pending changes wait too, because a member can cause one with 256 edits. The set of members is fixed when training converges,
so those steps cannot shrink it. At first every convergence replaced the set, and a reviewer showed that one resumption by the operator then let a single member resume
again and again. The set now shrinks by at most a tenth per convergence. The operator's changes do not wait. Settlement and the audit are unchanged, since the steps never run.

## Mistakes

The first version read the resume sequence only from records with events. A cooperative whose events were all in the genesis record
seemed to have a pending resumption forever, and ran for 5,695 steps although a pause was due at about step 540. Every unit test had an
event in its first step; the test on a running cluster found it.

A replica used to expire versions relative to etcd's head. One that lags could then delete a version before it learned that
this was the best, so it now expires nothing beyond its own committed state.

## The design in release 0.5.0

### The best version

`guildhall model export` writes the best version, unless you pass `--latest` or `--version`. Versions are compared by the relative change of each task's held-out loss, and a rise counts more than a fall, so the best
version need not have the lowest `validation_loss`. After version 128, only every 16th version is measured and can become the best.

No [retention policy](../docs/operations.md#retention) deletes the best version. A model change or another held-out set starts a new comparison,
and the best version up to then is kept as well.

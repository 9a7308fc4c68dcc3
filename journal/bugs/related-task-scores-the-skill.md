# A related task became a score for a skill without a task

**Found by** the measurements of [skills without a task](../skills-without-a-task.md) (a model).

**Symptom.** Under a projected rule that all members held, a related task's head reached an AUC of 0.85 to 0.87 for the skill. The manual told members to exclude such a task, but nothing told them which.

**Cause.** The rule measures a new head on the encoder, and the holder still trains the model's own heads.

**Fix.** `profile leakage` fits the probe's labels to each task's probabilities at the latest model, prints the AUCs, and names the tasks to exclude. The receipt of such a rule refers to that command.
The service omits no task by itself, because that would change what a signed rule means and costs from one step to the next.

**What failed.** A fixed AUC of 0.65 named every task, because every head reads the shared encoder. The table is for the stand-in with seven trained tasks and two probes of 256 rows.

| Steps | Encoder | The related task | The highest of the others |
| --- | --- | --- | --- |
| 0 | | 0.56, 0.60 | 0.68, 0.68 |
| 30 | Trained | 0.91, 0.86 | 0.76, 0.74 |
| 300 | Trained | 0.98, 0.96 | 0.84, 0.78 |
| 30 | Frozen | 0.85, 0.82 | 0.72, 0.69 |
| 300 | Frozen | 0.89, 0.85 | 0.67, 0.69 |

Using only the predicted label lowered both columns alike. A task is therefore named from an AUC of 0.75 on, if its error is at most 1.5 times the best task's. These limits were not checked on a pretrained model.

**What remains.** The member learns of the task only after the model has begun to learn it, and only on the command line. Tasks on tokens or pairs, and custom models, are not measured.

**Test.** `tests/member/test_related_tasks.py`.

# Pay for tokens, and within a task

## Problem

Pay and deadlines counted samples, and compared all members' scores with one median. That was wrong in three ways, which [earlier runs](task-kinds.md#pay) showed:

- A member with a third of each sentence earned as much as those with whole sentences.
- A member with 256 tokens per sample counted as slow, and supplied 64% of its samples.
- MiniLM's translators earned 60 to 71% as much as taggers. In the example, only the rate limit kept the archives within 25% of the others.

**A wrong guess: that the third was also a matter of length.** The example's clinics, translators and archives have 15, 20 and 19 tokens per sample, and scores of 14, 12 and 127 millionths per sample.
The scale of a score depends on the kind of task. Had the archives been the majority, the others would have earned 14 to 17% as much.

## Options

Only the chosen ones were built.

| Option | Result |
| --- | --- |
| A token count in each entry | A protected node would report it unverified, and it would tell the operator something about every visit. |
| Samples packed to one length | It changes every index and the measured noise floors, and pairs cannot be packed. |
| Norm limits and quotas in tokens | The noise floors were measured per sample. |
| A verified length as a plain factor on the amount | A member could replace its files by short rows after the verification, at no cost. |
| **A verified length that changes the unit of the smoothed rule** | Chosen. Rates are compared per token, so a length that the scores do not support earns little while the model learns. |
| `task_weights` | They exist, but the operator must measure the scores first, and these drift. |
| Task weights from control visits in each step | They need a recorded field and a new estimator, whose noise would move pay. |
| **A median for each verified task** | Chosen. It needs no constant per kind. |

Both values are pay rules, not fields of a member. They therefore change only between months, so the settlement stays continuous in the steps, and the audit and the API needed no new event or endpoint.
Nodes send nothing new, and a member's token shows only its own values. A settlement records them as `verified_data`, which is absent without them, so stored settlements keep their bytes.
[The formulas](continuous-settlement.md#the-formulas-of-version-3) have both. The monthly rule ignores them.

A task's only member would set its own median, so a task's median counts as at least a sixteenth of the overall one. The largest ratio between honest kinds that we measured was 11.

**What the first version got wrong.** The rule moves the rate of a member that missed the month's high-scoring steps toward the mean of all members, which is not typical of its task.
An independent check found that two such joiners raised their task's median, so that its founder earned 28% per sample. The rate now moves toward that of its task, and all earn 100%.

For deadlines, a visit's size is its samples times the relative length. A scheduled length counts for that at once.

## Results

One run of the example, with 400 steps, was settled under each set of rules. Cells are percentages of the best-paid clinic's amount.

| Pay rules | Translators | Archives | Random tags | Shuffled pairs |
| --- | --- | --- | --- | --- |
| Defaults | 100 | 120 | 0 | 1 |
| Without the rate limit | 100 | 1,221 to 1,234 | 0 | 1 |
| Lengths, without the rate limit | 133 | 577 to 583 | 5 | 7 |
| **Tasks, with or without the rate limit** | 100 | 100 | 0 | 1 |
| Tasks, with each wrong member alone in one | 100 | 100 | 0 | 8 |
| Tasks, for the first 125 steps | 100 | 100 | **23** | **23** |

The example now sets `member_tasks`. With only one clinic, one translator and the archives of that run, the first two earned 17 and 14% of an archive's amount by default, and 100% with tasks.
MiniLM's translators were not run again.

On a cluster with MiniLM, one tagger had 197 tokens per sample, recorded as 215, and three had 16. With quotas of 16, all four were applied in each of 40 steps, in one run.
The first scored 1.2 times as much per sample as the others' mean, and earned 1.9 times as much. The audit reproduced that settlement, and `entry verify` passed. We did not repeat the earlier run without a length.

## What remains

This was the state of release 0.5.0. [Reported lengths](reported-lengths.md) and [patches of the tables](bugs/pay-rules-limit-members.md) followed.

- Both values need the operator, and count only from the next month. A cooperative file sets them for the first.
- Without tasks, a long sample earns less than its multiple while the model learns, because the norm limit counts samples.
- After convergence, scores support any length, as they do any verified size.
- A task's only member earned 72% for scores with a mean of 0, if their noise per step equalled the others' mean. Such noise hides a sixteenth of the median.
- Most members of one task, acting together, set its median.

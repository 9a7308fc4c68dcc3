# Strategies against the settlement rule

**Partly superseded** by the [continuous settlement](continuous-settlement.md). Its measurements concern the earlier rule.

Someone who had not designed the [smoothed rule](settlement-rule.md) or the [pause](convergence.md) tried to exploit them. `experiments.pay` trained the
reduced model on CLINC150 with 60 members, for seeds 1 to 3. Two months of 300 steps precede a pause at step 600, and each resumption has 200 steps.
Figures are in percent of a clean member's pay, by seed. We expected to find gains for dishonest members, but all four faults cost honest ones.

## Faults that we fixed

**Three short months replaced the months that trained the model.** During a pause, 256 pending changes cause one step, and that month counted as one of
the three. Earlier months now count until the counted ones have a twentieth of all applied samples. A larger share would lengthen the memory of a cooperative
that trains evenly: with a twentieth, a fourth month counts after five years.

| After three months of one step | Before | After |
| --- | --- | --- |
| Trained for 600 steps, and missed those three | 0, 0, 0 | 96, 97, 99 |
| Period 16, and not due in them | 0, 0, 0 | 59, 72, 84, as before the pause |
| Took part only in those three | 43, 84, 71 | 2, 3, 2 |

**A joiner could get nothing after convergence.** The model has memorized the other members' rows, so a joiner's updates have twice their norm, and its rate
fell far below the tolerance by the draw of its rows. Four of 12 members that began late received at most 2% in their first whole month. Means over several joiners had
hidden that. The last two columns are from seeds 4 to 6, which had more dishonest members.

| Treatment of a negative rate | Six joiners, first whole month | Harmful gradients, month 4 | Generated samples, month 4 |
| --- | --- | --- | --- |
| Counts in full (before) | 0-106 | 0 | 0-4 |
| Counts a quarter | 49-106 | 0 | 14-32 |
| Counts as zero | 81-106 | 25-45 | 25-45 |
| Its first 5 median deviations are ignored | 60-106 | 0 | 25-45 |
| **Its first 10 are ignored** | 81-106 | 0 | 25-45 |

The constant was chosen on these runs. The change also lowered the worst standard deviation among clean members from 18 to 9%. Its price is that useless data earns
more whenever the median rate is near zero: labels with 40% noise got 60 to 81% in the third month instead of 31 to 71%. If a task has no data, that holds from the first month, in which a member without any data
then got 78 to 91% instead of 0. With the stand-in, unlabelled uniformly random words rose from 0-49 to 57-81%, and honest text in other languages, which scores alike, from 0-46 to 63-96%.
A low rate that is not negative still costs a joiner: the lowest of nine on synthetic data got 44%, and the lowest of 12 in seeds 4 to 6 got 46%.

**An admission resumed training before the member had a node.** Those 200 steps counted as its absence, so it got 46, 46 and 44% for the rest of the pause, against 84, 86 and 90%
for a joiner that was present in them. Training now resumes when its node reports data.

**Any resuming change could force an early pause.** It reset the allowed plateau from half of the improving steps to 200. We replayed two `slow` runs of
`experiments.convergence` with one change at each measured version. At worst they paused at steps 1,264 and 1,296, although they improved by another 3% until step 1,950.
A change now has no effect while more than 200 steps remain, and no replay pauses.

## Other strategies

| Strategy | Pay | Remark |
| --- | --- | --- |
| Vetoes the second half of the learning month; the first half | 50, 49, 51; 55, 49, 51 | Early steps gain nothing |
| Vetoes the whole month before the pause | 33, 36, 33 | Repeated in every paused month |
| Leaves for that month, and is readmitted after it | 0, then 99, 113, 112 | With a veto instead: 38, 34, 34, then 66, 64, 62 |
| Joins 30 steps before the pause | 8, 2, 5 | 81, 22, 51 after a month of one step |
| Leaves during the pause | Unchanged, then 0 | Any other member can end that pay by causing a step |
| Four members with a quarter of the rows each, together | 88-104 | |
| Has period 16 without need | 59, 65, 83 in the first month | 60, 70, 87 over 1,000 steps; 51, 58, 73 under the monthly rule. The experiment forced the period from step 0, with a quarter of the batch; `max_period_share` allows such a member a period of 4. |
| Vetoes all 600 steps, then resumes training once a month | 43-46, 70-84, 92-109 | In the three months |
| Resumes for 200 steps while all other agents are stopped; for 600 | 186-197; 362-373 | Computed by marking the others' entries as skipped. Such steps no longer run. |
| 40% random labels while one task has no data | 110, 109, 110 | Probably because noise slows the rise of that task's loss |

A member can resume training, or prevent the pause, as often as it likes by appending a row. We found no limit that would not also withhold an honest member's new data,
and paying less for resumed steps would take a joiner's pay. It earned more than the others only while they were absent, so resumption now
[waits for them](convergence.md).

## Near repeats in the node's index (rejected)

50 rows that are repeated with a number appended, to 221 rows, earn 3.4 to 4.1 times as much as the same rows once. With a size of 50, they earn 78 to 120% of that, so a node that counted them
once would meet the target of 150%. We compared two ways to count, both within a label. Figures are the percent of distinct rows that remain.

| Data | Equal without digits and punctuation | Half of the word trigrams seen before |
| --- | --- | --- |
| CLINC150 | 99.2 | 54 |
| Its most affected domain; intent | 96; 59 | 45; 28 |
| Wikipedia sentences | 99.3 | 97 |
| 1,500 generated blood pressures in one sentence, labelled by their values | 0.1 | 3 |
| 1,500 rows from 50, with a number appended | 3.3 | 7 |
| The same with a word appended | 100 | 7 |
| The same with two words inserted | 100 | 49 |

The normalization costs ordinary text little, but reduces honest data whose meaning is in its numbers to one row per label. Text from 50 forms with four numbers fell from 100-118% to 24-25% of a clean member's pay.
Whoever repeats rows deliberately appends a word instead, without even modifying the agent. Trigrams resist that, but halve honest data, and a modified agent evades both.
The index therefore stays as it is, and the operator's verified size remains the remedy.

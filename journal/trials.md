# Trials

`profile preview` needs a node's data and a terminal on it, so the person who decides on a rule could not see its cost. A trial measures a draft on the member's next updates.
It must not change an entry, slow another member, or pass for a rule in force.

## Options

| Option | Why it was not chosen |
| --- | --- |
| A control event, evaluated in the step beside the rules in force | It needs new entry columns, audit rules and permanent records, and every step would wait for the draft's probes. |
| The node runs the preview and posts the result | An agent has neither a token nor an API address, and a consenting member would need access to its nodes. |
| A job on the background scorers | They also score other members' steps, which would queue behind a probe of 4,096 samples. |
| **A record in etcd, and a child process that measures a copy of an applied update** | Chosen. No stored format, plan or visit changed. |

None of the others was built. The worker measures a consenting member's update, and a protected node its own, with the same function. Updates that arrive while the process is busy are not measured.

## The cost of a projection

A veto costs the whole score. A projection costs a part of it, which depends on the update and on the validation gradient, and a protected member and the worker must each keep one of those secret.

The removed vector is a combination of at most four probe directions. The node sends a count sketch of it, which holds nothing but those coefficients, and the worker multiplies that with the gradient's sketch.
A projection off a skill with its own labels also drops the encoder's part of the update. A sketch of that part would disclose 8,192 sums of it, so the worker estimates the encoder's fraction from the two halves of the validation draw instead.
For consenting members, in five parts of one run, the true first-order fractions were 0.60, 0.68, 0.73, 0.76 and 0.74, and the estimates 0.63, 0.68, 0.71, 0.71 and 0.64.

The first version ignored curvature, which was half of the first-order score among 12 members. For a skill with its own labels, it predicted a loss of 55 to 64% of the credit where holders lost 32 to 47%.
Scaling the curvature term by the square of the kept fraction brought the protected estimate of seed 0 from 59 to 50%. The consenting ones, which rest on few updates, did not improve.

## Accuracy

`python -m experiments.trial_accuracy --seed N [--is-protected]` runs 12 members on the stand-in. For each rule, one member holds it from the start, and a twin with the same mix of tasks tries it from step 20.
These are three seeds each of consenting members (`--step-count 300 --step-seconds 0.2`, about 44 measured updates) and of protected ones (`--step-seconds 0.7`, about 140).
Each cell is the range of the trial's percentage, and then that of the holder's.

| Rule | Vetoes | Forgone credit | Forgone pay | Largest error of the pay, in points |
| --- | --- | --- | --- | --- |
| `exclude_task` | 0 and 0 | 4-26 and 1-39 | 4-26 and 4-26 | 1 |
| `max_skill_gain` | 67-82 and 69-81 | 90-101 and 87-99 | 70-100 and 71-84 | 20 |
| `max_total_skill_gain` | 21-36 and 19-39 | 44-69 and 47-76 | 21-37 and 23-45 | 17, too low |
| Projected | 0-9 and 0-6 | 2-12 and 7-20 | 0-9 and 0-7 | 2 |
| Projected, named like a task | 0 and 0-7 | 7-48 and 3-52 | 3-34 and 4-38 | 4 |
| Projected, with its own labels | 0 and 0 | 44-65 and 33-45 | 13-29 and 7-14 | 21, too high |

The last row stays too pessimistic. The smoothed rule tolerates a lower rate if the members' rates differ much, and a trial knows only its own member's rate. A trial also cannot see how the draft would have changed the later models.

## Effect on the steps

Eight members, half of them protected, ran with the whole service on four cores of a shared machine. Each trial had a projected rule with a probe of 4,096 samples, and eight trials kept six processes busy. The cells are steps per second in three alternating rounds.

| Priority of the child | No trial | One trial | Eight trials |
| --- | --- | --- | --- |
| Niceness 10 | 9.6, 9.1, 9.6 | 10.2, 8.4, 7.9 | 7.7, 7.3, 7.1 |
| Niceness 19 | 12.0, 11.7, 10.8 | 9.7, 10.6, 9.3 | 7.9, 8.3, 7.9 |
| **`SCHED_IDLE`** | 12.3, 12.4, 12.4 | 12.3, 11.3, 12.1 | 11.2, 11.6, 11.3 |

Niceness was the wrong guess. The likely cause is that a waking process still waits for the end of the child's time slice. With `SCHED_IDLE`, such a trial takes three times as long. No entry was skipped in any of these rounds.
The child has niceness 5 until its first result, so that its imports finish on a busy machine. These runs used 10, with which no test of a trial finished within 150 s beside a busy loop on every core. With 5 and the same loops, the first measurement took 18 s, and later ones 7 to 9 s. The tests were not repeated that way.
On a machine that is never idle, a trial is therefore slow, and may expire with few updates.
The child has a resident size of 375 MB with the stand-in, and exits after two idle minutes.

With a probe of 256 samples, the first result arrived after about 4 s, and the 50th after 18 s. Starting a trial took a median of 55 ms through the Python client, and reading its report 55 ms, or 59 ms over plain HTTP.
`trial start` and `trial show` took 1.3 and 1.1 s. Eight trials completed without a failed measurement while a worker, the leader and an agent were killed. Two of their members' entries then verified, and the audit passed.
With MiniLM and a projected rule on 256 examples with their own labels, a measurement took 15 to 70 s on cores that tests kept busy, and the child had 1 GB. Its estimates were not compared with a holder's cost.

## The design in release 0.5.0

Workers poll the running trials every 2 s, and add each measurement with a conditional write. A measurement that is lost in a failure is not repeated, and one of a step that is later aborted may count. Trials are in no backup.

A total starts at 0 and covers only the measured updates, unless the same total is in force. A worker has no samples, so a draft's excluded samples stay in the update, and count as an equal part of its score.

The kept pay is the fraction of the samples that remain, times the smoothed rule's value of their rate, with the member's present rate as the median and its standard error as the deviation. Under the monthly rule it is the fraction of the credit that remains.
An [expensive](profile-cost.md) draft divides it by its interval. The amount in money applies that fraction to the member's weight in a preview of the open month, with the other weights unchanged.

A protected node with `allow_trials` answers one request per update, and only for an update that passed the rules in force. The rules and probes of a request are not signed, so the service can choose them.
It then learns the index of the first rule that fails, the number of samples of the tasks that the rules omit, and up to four gains or products of the noisy update. That adds to the eleven products that it receives anyway.

A report tells a member how well its probe's gradient agrees with the validation gradient. Training on the same rows would tell it that through the score.

# Projected rules

**Problem.** `max_skill_gain` with limit 0 vetoes most useful updates, because nearly every update raises every skill a little. Its holder keeps
about a third of its pay, and if all members hold it, nothing is learned. `exclude_task` is cheap, but the member's other examples still teach
about 30% of the skill. A projected rule removes the offending part of the update first, and then decides as the plain rule does.

## The design in release 0.5.0

1. **Rows.** The probe's measured rows are sorted by task and label, and every fourth is held out. The projection and the verdict use the others.
   A verdict on the whole probe would veto whatever the projection missed, which is the common case.
2. **Omission.** With limit 0, a skill that is named like a task also omits that task's rows. A skill with [its own labels](skills-without-a-task.md#what-to-project-off)
   sets the encoder's part of the gradient to zero.
3. **Signal.** After clipping, the gains and losses on up to four probes are removed at once. The correction for a gradient `g` is `m * g`, with
   `m = 1 / (1 + d / mean(d))` and `d` the inverse of the optimizer's scale. Within each tensor of the trunk, it is made orthogonal to `weights * d`.
   The linear system has a ridge of 1e-4 and is applied twice. If the result is longer than the original, it is scaled down.
4. **Noise.** After the discount, the noise loses its components along the same gradients.
5. **Margin.** The sum `x` of update and noise then raises each probe's loss, to first order, by `|g| * |x| * (2^-17 + 2 * rms(x)) * 4^margin_exponent`.
   With its own labels, `|x| * 2 * rms(x)` becomes `0.5 * |e| * rms(e)` for the encoder's part `e`. This correction is at most `|x| / 16`.
6. **Rounding.** A protected node rounds `x` to its unit. If that reverses a margin, it draws another noise seed, up to 64 times.
7. **Verdict.** All rules decide on the result. If a projected rule rejects it, steps 3 to 7 are repeated with the next `margin_exponent`, up to 3.
8. **Leakage.** The float64 gain of an applied update on the held-out rows is recorded in `skill_gains`, and summed under the name `SKILL/held-out`.

The entry's noise nonce and `margin_exponent` determine the update, so a member and the checker repeat neither search.

| Question | Answer |
| --- | --- |
| Label test | Every label direction is a sum of the axes in step 3, so no correction changes a label product. A projection can neither cause a discount nor hide wrong labels. |
| Norms | A worker records the norm before the projection. The custodian estimates it afterward, when it is about the same. |
| Noise floor | A projected update has neither signal nor noise along its gradients. Its noise therefore counts only for updates with the same set of probes, and supplementary noise makes up the rest for the worst hidden update. The node seals a hash of its probes' digests for the custodian. |
| New disclosures | The operator and the auditors see `margin_exponent`, and one gain of the noisy update per rule, as they do for a total. The custodian sees which members project off the same probes. |
| `min_member_count` | It counts a holder whose encoder part is zero, so the encoder's part of a sum can have fewer members than a node demands. The floor still holds. |
| Precision | The gradient reaches a protected node in about 14 bits instead of 8, and hosts do not exchange it. A node withholds its update if the stated error is larger, because the probe checks would then accept any direction. |
| Signature | Adding a projected rule changes the update that the other rules see, and lets the service choose a direction without noise. So it needs a signature even in an empty profile. Switching it off changes the rows that decide, and needs one too. |

## Options

These exploratory runs had 42 members with 10 samples each, half of them holders, 192 projected rows, 300 steps and one seed.
Credit and the gain on unseen rows are first-order sums, relative to a member without a rule. The margin was 2^-17 alone.

| Variant | Passed | Credit | Gain on unseen rows |
| --- | --- | --- | --- |
| The optimizer's scale as the metric | 79% | 71% | 13% |
| The same, neutral to the label test | 79% | 71% | 13% |
| **The bounded scale `m`, neutral to the label test** | 78% | 70% | 12% |
| The Euclidean metric | 78% | 68% | 11% |
| `m`, with projected noise | 96% | 77% | 10% |
| `m`, on a random half of the rows in each step | 84% | 70% | 15% |
| `m`, on 48 rows | 69% | 64% | 21% |
| `m`, without omitting the task | 65% | 66% | 32% |

The metric hardly matters. The bounded one was chosen by argument: the full scale multiplies the rounding errors of a node's gradient for unused parameters,
and a Euclidean correction would feed back into the second moment of the largest ones.

**A changing part does not pay.** It reduced the drift of the probe from unseen rows only slightly, to losses of 0.26 and 0.19 from 0.32 and 0.25,
and leaked more, because a smaller sample estimates the skill's gradient less well. The rows are fixed, and the held-out rows show the drift.

**Unprojected noise** would keep the floor as it was, but needs a margin of 1.5 deviations of the noise. That raised the probe's loss from 0.26 to 0.70 with 21 holders,
and the harm grows with the square root of their number. **Correcting the rounding** element by element was rejected without a run: the result would depend on float32 errors, so no checker could repeat it.

## A fixed margin deadlocks

When all members hold the rule, nobody trains the task, and its loss has negative curvature along most updates. A tangent step then gains, and is vetoed.
The model stays where it is, so the next step is vetoed too. Without rules, the other tasks reach a loss of 0.136 after 300 steps.

| Margin, with all 42 members as holders | Passed | Loss of the other tasks |
| --- | --- | --- |
| 2^-17 of the norms' product | 13% | 0.534 |
| 0.002 or 0.004 in absolute loss per step, whatever the gradient's norm | 12%, 22% | 0.601, 0.468 |
| About half of the chosen one | 92% | 0.142 |
| About twice the chosen one | 100% | 0.142 |

The chosen margin looked safe, and was not. With eight protected members of 128 samples, one of three seeds stopped at step 21, and 2,439 of a member's 2,454 updates were vetoed.
The curvature there was 3 to 5 times the margin, and 9 times once the rate had decayed. Hence `margin_exponent`. In a small benchmark in which all members held rules, 6% of the entries used it.

## Results

All runs use the stand-in. Unless noted, they preceded `margin_exponent`, which affects only updates that were vetoed.

`experiments/projected_rules.py` has 24 consenting members with data of every task, a probe of 256 rows, and 640 steps. No holder had any discount.

| Holders | Passed, seeds 1 to 3 | Pay | Net score |
| --- | --- | --- | --- |
| 3 of 24 hold the projected rule | 100%, 98%, 98% | 87%, 86%, 86% | 59%, 67%, 63% |
| 6 of 24 hold it, among 9 holders of other rules | 96%, 87%, 94% | 84%, 76%, 82% | |
| `exclude_task` in those runs | 100% | 88%, 87%, 87% | |
| The plain rule in those runs | 40%, 39%, 40% | 26%, 31%, 37% | |
| Three projected rules in those runs | 94%, 85%, 92% | 58%, 53%, 58% | |

Pay exceeds the score because the settlement tolerates small differences. Each rule also omits an eighth of the rows here.

**Leakage.** In 320 steps, a member without a rule gained 0.58 to 0.88 on 1,024 unseen rows of the task, and one with `exclude_task` 0.19 to 0.28.
Six holders of the projected rule gained -0.02 to 0.10, and 0.04 on average. Their 64 held-out rows reported -0.06 to 0.07, and 0.01 on average.
A single report was up to 0.16 off. So it tells a working projection from none, but its sign means little with a probe of this size.

**All members hold the rule.** Eight protected members with 4,096 rows each trained in a real cluster until it paused by itself.

| Seed | Pause without rules | Accuracy on the other tasks | Pause with the rule | Accuracy on the other tasks |
| --- | --- | --- | --- | --- |
| 1 | step 515 | 95.6% | step 466 | 96.0% |
| 2 | step 531 | 95.9% | step 497 | 95.4% |
| 3, with `margin_exponent` | step 451 | 95.7% | step 483 | 95.8% |

With 24 consenting members and unlimited rows, the other tasks were 5.5 points behind at step 160, 0.9 at step 320 and 0.3 at step 640.
The vetoed task stays at chance, and its loss rises to about 60, because every update raises it a little and none may lower it. The mean held-out loss is then meaningless, and the best version and the pause ignore that task.

**`workloads/projected.toml`** ran once on 32 cores of an AMD EPYC, with a killed worker, leader, custodian and replica. It was valid at 2.45 steps/s with 353 applied updates per step.
The checker confirmed 3,600 verdicts and 3,192 scores in nine steps, and the replayed models within 5e-5 of an update. With `margin_exponent`, it did so in a run of ten members.

| Rules in those 271 steps | Passed | Pay per sample, consenting | Protected |
| --- | --- | --- | --- |
| One projected rule on a task | 99% | 84% | 84% |
| Two | 98 to 99% | 80% | 67% |
| With a projected rule on a skill with its own labels | 100% | 74% | 67% |
| With a plain rule | 42 to 44% | 38% | 39% |

**Cost.** Building an update takes 0.39 ms of CPU time with one rule and 1.4 ms with four, against 0.06 ms. A protected node needs 1.4 and 2.4 ms per draw of its noise, against 0.33 ms.
Half-protected runs of the reference's plain rules reached 4.60, 5.15 and 4.95 steps/s before projection existed, and 5.00, 4.70 and 5.00 with it.

`entry verify` at first failed 2 of 58 honest protected entries: one element on a rounding boundary moved a held-out gain by more than its tolerance. It now allows for those elements.

## The norm limit of a very small model

In 57 of 1,000 protected simulator seeds with projected rules, the custodian refused an honest update as too large. The update cancels its noise along each probe's gradient, which takes a few standard deviations whatever the model's size.
The norm limit grows with the square root of the parameter count, and the simulator's model has four parameters. The custodian's limit for a projected update is now at least eight standard deviations.
That changes nothing for a model with more than a few thousand parameters. Drawing the noise again until the update fits would have made the noise depend on the data.

# Task rules

**Problem.** "No updates that raise insurance-risk scoring", written as `max_skill_gain` with limit 0, costs nearly all pay,
even without data of that task. `exclude_task` and `max_total_skill_gain` say what members mean.
The [manual](../docs/profiles.md#choose-a-rule) has the final figures.

## Recording

- A request fixes a visit's range and the node omits rows from it. Refilling the quota would make the end of the range
  depend on private data, so visits could not overlap. The entry holds the omitted count and the request's profile version.
  A count of 0 means all rows, which also describes an older agent that ignores the exclusion.
- An entry records its gains, not the totals. Totals are then a function of the chain, as balances are, and live in the
  replicas' snapshots. An aborted step leaves nothing behind. In the checkpoint they would be visible to every member.
- The entry has four gains. One per possible rule would add 256 bytes to every decoded row.
- Advancing the totals of a step with 400 entries takes 0.03 ms of CPU time without holders, 0.11 ms with 40 and 0.83 ms with 400.
- Gains are computed in float64, at 2.4 times the cost of float32, and rounded up. The first plan added the float32 margin to
  each gain. That margin is a worst case, and would accumulate as gains that never occurred.

## A total alone stalls training

All of 40 members hold a total limit of 0 on `insurance-risk`, with a probe of 256 samples. These exploratory runs used
float32 gains and no discounts. Without rules, the other tasks reach 95.5% at step 200.

| Variant | Seed | Steps | Updates applied | Probe loss | Accuracy on the task | On the others |
| --- | --- | --- | --- | --- | --- | --- |
| Losses banked to 0.1 | 1 | 240 | 0% | 3.4 | 23% | 33% |
| Banked to 1 or to 1,000 | 1 | 240 | 1% | 3.2 | 23% | 45% |
| Banked to 1 | 1 | 560 | 1% | 3.3 | 23% | 53% |
| Banked to 1 | 2 | 320 | 27% | 4.8 | 24% | 77% |
| The task's samples omitted; banked to 0.1 or to 1 | 1 | 320 | 79% | 1.9 | 9% | 94.6% |

The first guess, that the bound on banked losses caused the stall, was mostly wrong. Only updates that harm the probe pass at
first, so its loss rises far above the initial 1.39. From there nearly every update has a gain, and one with a sample of the
task appears to exceed what its member has banked. With those samples omitted, no total fell below -0.04, so the bound stayed at 0.1.

A total limit of 0 on a skill with the name of a task therefore omits that task's samples too. Deriving the task from the
probe's samples was rejected: in a cooperative with one task, any narrow probe would omit all data. So the stall remains
possible if all members limit a differently named skill and keep training on its task.

## What still misses its target

With the omission, seeds 1, 2 and 3:

| Figure | Target | Result |
| --- | --- | --- |
| Other tasks when all hold the total, step 200 | within 3 points of 95.0% | 94.3%, **47.0%**, 93.7% |
| The same at step 600 | within 3 points of 97.5% | 96.9%, **92.2%**, 97.1% |
| Pay under the total without data of the task, steps 0 to 200 | 50% | **32%, 39%, 31%** |
| Steps 200 to 400 | 50% | 68%, **46%**, 52% |
| Steps 400 to 600 | 50% | 61%, 51%, 114% |

Most pay is earned in the first steps, when nearly every useful update raises every skill, which the rule must refuse.
Later windows are noisy with 6 members per group: the groups without a rule and with `exclude_task` behave identically, yet
ranged from 61 to 161%.

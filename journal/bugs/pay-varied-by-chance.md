# Equal members' pay varied by chance

## The problem

Under the first draft of [version 3](../continuous-settlement.md), identical cluster runs paid one of ten equal members 27% and 36% less than the others, with no discount.
A member that vetoed from step 107 of 323 earned 76% per applied sample. Members with a rare task earned as little as 77% in a learning month.

We first blamed the step at which the veto began, which differed between the runs. That explained only part of it. There were three causes:

1. The noise of a rate was divided by the root of the whole month's steps. A member that vetoes, joins or is absent has fewer steps of its own, so its noise was understated.
2. All members had the typical member's tolerance, so that understated noise would not have counted anyway.
3. Two mean absolute errors are 1.6 standard deviations, which one member in nine exceeds. Beyond that, each standard deviation moved 16% of its pay.

## The fix

The totals now include each member's applied steps. Its noise follows from those, and its tolerance is at least its own noise, which is three mean absolute errors.
The tolerance is also at least a third of the median rate instead of a fifth. That minimum no longer widens the scale, so a rate of 0 still earns nothing in a learning month.

We settled the 30 stored runs of [the rule](../continuous-settlement.md#pay) and [the label test](../label-test.md#pay) again, adding one change at a time. So these runs informed the constants.
Cells are percent of an honest founder's pay per sample.

| | Before | Own noise | And a third of the median | And three errors |
| --- | --- | --- | --- | --- |
| The member that vetoed from step 107 | 76 | 87 | 94 | 100 |
| Lowest member with a rare task, learning month | 77 | 77 | 93 | 93 |
| Lowest clean member, converged month | 88 | 88 | 89 | 95 |
| Lowest joiner | 87 | 89 | 89 | 98 |
| Highest member with random labels, learning month | 15 | 15 | 16 | 16 |
| Hard rows, lowest mean in a learning month | 111 | 111 | 104 | 104 |
| Partly wrong labels, three converged months on synthetic rows | 30 | 30 | 30 | 70 |

The last row is the price: scores separate less, so the label test has to find wrong labels. With Gaussian scores whose deviation is twice their mean, 180 equal members earned 73 to 169% before, and 85 to 115% afterward.

Limiting each step's excess would also bound heavy tails, but it would raise the pay of a member whose scores are always low. We did not try it.

## Continuity

Seeds 40,000 to 41,999 of the continuity test gave a 99th percentile of at most 0.54% of the revenue per step, and a maximum of 6.0%. Seed 31,593 gave 25% before the fix.
Those two have one cause. A departed member's weight falls linearly over 100 steps, but its share is that weight divided by the total. If the others are worth almost nothing, most of the share moves in the last few steps.
A longer paid period would flatten that, but it delays every joiner's pay, and no length bounds it. **This remains open**, and has a test in `tests/known_issues`.

## Training alone

After 300 shared steps, 600 steps alone give one of 2, 3, 4, 5 and 6 equal members 136, 129, 120, 114 and 110% of its pay. If they begin a month, it is 146, 140, 123, 115 and 111%.
By calculation, a fourth power in the step's weight gives 109% among three. But if 40% of the members train by day and the others by night, the first group would then earn a fifth of the second's pay per sample, instead of 44%.
So the weight stays quadratic. **This remains open** too.

## Time

At 400 members, replaying 256 records takes 0.45 s of CPU time, against 0.21 s in release 0.4.0, and version 3 counted six short months where version 2 counted three.
Each request repeated those replays, often on all three replicas, because a slow read is hedged. A replica now keeps the last 32 states that it replayed for such reads.

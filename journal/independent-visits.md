# A visit depends only on its own member

## The problem

[Periods](periods.md) kept the batch constant: nearby members made room in the distant ones' steps, and filled the gaps between. A member with an expensive profile was visited in steps that its index shifted.
Periods and intervals are both powers of two, so their phases locked. In 300 random cooperatives, members supplied 29 to 167% of their due samples, and 226 had no step that visited all members.

## Options

| Option | Result |
| --- | --- |
| Leave members with an interval or a norm rule out of the redistribution | A member could alternate profiles, and take only the enlarged visits. Not built. |
| One offset only for members that demand company | It needs a recorded flag, and release 0.4.0 had needed an audit rule for such a flag. Not built. |
| **No offset and no redistribution** | Chosen. A visit occurs when `step % (period * interval) == 0`, and has `quota * period` samples plus catch-up. |

A step now has between the nearby members' quotas and 1.75 batches, before catch-up. Updates are still divided by the constant `batch_size`, so a sample has one weight in every step.
Records before format version 6 replay with `accounting.steps.earlier_schedule`.

## What it costs

The experiments' trainer ran the default model for 160 steps with a batch of 256. Cells are the mean validation loss of the last eight steps, for seeds 1 to 3, in one run each.
The second column also has the other changes of its day, such as those to the label test.

| Members | Constant batch | Varying batch |
| --- | --- | --- |
| 8 consenting, 3 with period 2 | 0.270, 0.270, 0.242 | 0.236, 0.228, 0.210 |
| 16 consenting, 3 with period 4 | 0.257, 0.247, 0.244 | 0.238, 0.216, 0.266 |
| 8 protected, 3 with period 2 | 0.267, 0.299, 0.284 | 0.264, 0.268, 0.279 |
| 16 protected, 3 with period 4 | 0.257, 0.278, 0.289 | 0.224, 0.263, 0.270 |

We expected a small loss, and found none: 11 of the 12 runs are better. We did not isolate the reason.

All expensive probes are now evaluated in the same steps, so those steps are longer and the others shorter. On a local cluster of ten members, eight had their own probe of 1,024 examples, and half were protected.
Both schedules ran alternately on five cores of a busy machine, over 64 steps each, and neither skipped a healthy member.

| | With offsets | Without |
| --- | --- | --- |
| Steps per second | 3.63, 3.54, 3.65 | 3.60, 4.23, 3.73 |
| Longest step, in seconds | 0.58, 0.45, 0.44 | 1.31, 0.78, 0.94 |

The longest step grows with the number of such members and with their interval. We did not measure hundreds of them.

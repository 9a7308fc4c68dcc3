# Validation pool

## Problem

With one fixed set of 1,024 validation samples, another such set moved 6 to 19% of the pay after convergence, and more steps did
not average that out. The target is 3% between two independent pools of 65,536, over steps 200 to 1,200.

## First design: uniform draws

- A step records a 63-bit seed from the operating system. The rows with the smallest SplitMix64 hashes under it are the draw,
  because NumPy does not promise that its generators stay the same. Selecting 1,024 of 65,536 takes 1.5 ms.
- A draw takes half of its rows from each half of the pool. The gradient is computed in parts anyway, so the difference between
  the halves' first-order scores costs one dot product per update: 0.044 ms, or 0.4% of a step of 2,500 CPU ms, and 4 bytes.
- Members' probes are no longer compared with the pool. The refusal told a member which of its texts the pool contains, and
  changing one token evaded it.

## Results

Payout distance between pools; 400 members, one seed, before the settlement's rate limit. The pay limits were those of their
first version (`max_harm_percent` 50, `min_agreement_percent` 75).

| Run | Steps | Distance |
| --- | --- | --- |
| Reference workload without pay limits | 200-500 | 2.0% |
| Little label noise without pay limits | 200-450 | 23% |
| Reference workload with pay limits | 0-1,000 | 2.6% |
| | 200-450 | 17.9% |
| | 200-1,200 | **18.7%** |
| | 700-1,200 | 53% |
| The same with draws by importance, a prototype | 200-900 | 3.8%, against 18.6% |

**The target is missed.** The first row suggested that it would be met. But that pay is for offsetting the members with noisy
labels, and the limits discount those. Clean members then earn a net score of 1.8 in steps 200 to 450, and 0.2 in steps 700 to
1,200. The distance was expected to fall with the square root of the step count, and did not, because the pay falls too.

Drawing by importance shows that most of the distance comes from the draws and not from the pool's size. After convergence, few
samples have a gradient. The prototype applied `choose_subset` to the whole pool, with losses of which each step refreshed 1,024,
and changed only the first-order terms.

## Draws by importance

Each host keeps one byte per row: the binary exponent of its last measured loss. The draw's all-reduce already gives every host the
same losses, so the tables agree without a message. A draw uses losses that are at least four steps old, so that evaluations
overlap. Each epoch starts with an empty table, whose draws are uniform. The record holds the rows and weights in 2.8 KB, or 7
bytes per entry with 400 members. A scorer computes a draw in 6 CPU ms, and in 113 ms from a pool of 2^20.

Distance in settled pay; 400 members without lags, one seed. The discount for harm no longer exists, so the reference workload
pays for offsetting label noise again, and little noise is the hard case. The uniform rows replace only the first-order terms.

| Steps | 200-450 | 200-1,200 | 700-1,200 |
| --- | --- | --- | --- |
| Reference workload, uniform | 5.7% | 1.8% | 1.05% |
| By importance | 2.4% | **0.81%** | 0.55% |
| By importance, twice from the same pool | 1.7% | 0.44% | 0.32% |
| Little label noise, uniform | 19.0% | 18.9% | 46% |
| By importance | 7.3% | **6.8%** | 22% |

**The target is met on the reference workload, and missed with little label noise.** There, steps 200 to 450 have 82% of the net
score of steps 200 to 1,200, so later steps average nothing out.

Options, as the standard error relative to a uniform draw in steps 200 to 400. They were simulated on every step's losses of 4,096
rows, with `1 - p` as a sample's gradient norm.

| Importance | Error |
| --- | --- |
| Last loss plus 10%, 25% and **50%** of the mean | 0.44, 0.42, **0.42** |
| The same in steps 400 to 460 | 0.70, 0.60, **0.56** |
| Last loss to the power 0.75 and 0.5 | 0.42, 0.46 |
| Further forward passes that refresh 512 or 1,024 rows per step | 0.40, 0.40 |
| The parent model's `1 - p`, which is unknown | 0.34 |

Refreshing was expected to be necessary. The offset makes the draws refresh the table often enough.

## Reporting the pool's effect

The first report estimated the lasting part of the distance between halves from the covariance of even and odd steps. With four
members, it blamed a pool of a million samples for 10% of the pay. The report now gives the distance that the draws alone would
cause, from the variance between 32 interleaved groups of steps. The halves' distance was about 1.2 to 1.6 times that between pools.

Half differences in every eighth step only would halve the draw's all-reduce in the others. But the report for steps 200 to 1,200
then gave 1.9 to 2.2% instead of 0.97%, and 17 to 27% instead of 10% with little noise: mostly the noise of the fewer steps. So
every step measures them, and direct scoring keeps the draw's gradient.

# Validation pool

## Problem

With one fixed set of 1,024 validation samples, another such set moved 6 to 19% of the pay after convergence, and more steps did
not average that out. The target is 3% between two independent pools of 65,536, over steps 200 to 1,200.

## Design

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
and changed only the first-order terms. It is not in the product: every host would need the same table of losses, each record
1,024 rows and weights instead of a seed, and a direct score would become a weighted loss. It is the next thing to build.

## Reporting the pool's effect

The first report estimated the lasting part of the distance between halves from the covariance of even and odd steps. With four
members, it blamed a pool of a million samples for 10% of the pay. The report now gives the distance that the draws alone would
cause, from the variance between 32 interleaved groups of steps. The halves' distance was about 1.2 to 1.6 times that between pools.

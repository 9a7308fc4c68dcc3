# Fingerprints

## Problem

A replica sees a step's entries and its new model, never the members' updates: 400 of them are 225 MB. It must still
refuse a step that drops, doubles or fails to credit one. A false rejection stops training, so the check needs a
tolerance above the rounding error of every correct step and below the smallest update.

## Projection

Time per fingerprint of 140,768 float32 values, best of five, on one core of a shared AMD EPYC:

| Option | Time | Memory per parameter | Drawback |
| --- | --- | --- | --- |
| Dense 4 x N signs, float32 BLAS | 0.043 ms | 16 bytes | The sum's error depends on the BLAS kernel |
| Dense 4 x N signs, float64 BLAS | 0.121 ms | 32 bytes | 3.2 GB per process at 100M parameters |
| One sign vector, four interleaved float64 sums | 0.148 ms | 4 bytes | Slowest |
| The same, after `einsum` has summed groups of 16 in float32 (chosen) | 0.034 ms | 4 bytes | Up to 15 float32 roundings per group |

The guess that a quarter of the multiplications would make the third option the fastest was wrong: its strided,
converting sums cost more than a BLAS call. Grouping leaves a sixteenth of them (groups of 4, 8 and 32: 0.074, 0.040 and
0.032 ms); the complete method, which also handles a remainder, takes 0.045 ms. Over 200 heavy-tailed vectors the largest error
grew from 1.2 to 2.2 x 2^-24 x the norm. The tolerance is unchanged, and at least 8 in those units.

The signs come from SHAKE-256. NumPy's `Generator` does not promise the same stream across versions, and an audit may run
years later.

## Tolerance

Storing a weight rounds it by at most 2^-24 of its value. With random signs, Hoeffding's inequality bounds the projected
error by 8 x 2^-24 x the norm of the weights, except with probability 3e-14. Summing n updates adds n more roundings. Their
worst case, n x the total of the updates' norms, exceeds a whole update at 2,000 members, so the tolerance uses sqrt(n): an
assumption of independent errors, not a proof.

Synthetic updates of about the size of a clipped two-sample visit, partly correlated, summed serially; five steps per row:

| Applied updates | Largest residual of a correct step | Tolerance | Worst-case summation term (rejected) | One update: median, smallest |
| --- | --- | --- | --- | --- |
| 4 | 9.0e-7 | 1.3e-5 | 4.5e-8 | 6.1e-3, 2.5e-3 |
| 400 | 9.5e-7 | 4.2e-5 | 6.0e-4 | 6.2e-3, 7.8e-4 |
| 2,000 | 4.6e-6 | 3.4e-4 | 1.5e-2 | 5.9e-3, 6.6e-4 |

Over 217 steps of a real cluster with 8 members, the largest residual was 8% of the tolerance and the smallest update
1,164 times the tolerance.

An update below the tolerance is not detected: at 400 members, one with less than about 1% of the typical norm. A step without
applied entries has no rounding, so its weights are compared exactly.

## The design in release 0.5.0

### The audit's checks

- Records form a hash chain up to the head, and weights, checkpoints and assets match their digests.
- The fingerprints of the applied entries and of the supplementary noise sum to that of the model's change, so each credited update was applied once. An empty step changes no weight.
- The supplementary noise has exactly the variance that the entries' [noise floor](noise-floor.md#the-noise-floor) requires, and a fingerprint of a size that such noise can have.
- Each enrolled member has one entry, and only applied ones have a score. A veto names a pinned rule, and no skill total exceeds its limit.
- Each change is in the first step that began after its acknowledgement, and no later than its `effective_step`.
- Batch sizes, quotas, discounts and rate limits follow from the events and earlier entries.
- Balances are the sums of the entries, months partition the steps, and settlements and payouts equal their recomputation.
- Each settlement uses its month's rule. Payouts go to members and stay within the revenue, and a transfer differs from its settled amount only in a restored ledger.

The audit also reports each [restore](restore.md#what-a-restore-suspends), even if no step has followed it, and checks that no suspended member was visited.

# 16-bit shares

## Problem

A share of the stand-in had 563 KB, which took a cable member 225 ms of a [1,000 ms step](step-timeline.md). Shares add over the integers, so the mask's range is what hides an update,
and halving the bits divides that range by 65,536. The unit had to become about a thousand times coarser, and the mask had to hide far better per bit.

## Choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| Rounding | Stochastic rounding, with the noise rounded separately: a third key stream, and an error of 1/4 squared units instead of 1/12. | The update plus its noise is rounded to the nearest unit. The noise is the dither, and the entry's nonce already reproduces it. |
| Unit | One unit per step. A visit of 4,096 samples would overflow, and a discount of 99% would round an update and its noise to zero. | A multiple of the step's unit that follows the update's own noise. The step's sum stays on one grid, which the [model delta](model-deltas.md) needs. |
| An element out of range | Refusing the update, which stops an honest member | Limiting it before the rules, at over 500 deviations of the noise |
| The step's unit | Eight times coarser, for a delta that is 54 KB smaller. The noise of a member with a discount above 90% would then be raised to the minimum, and drown its label product. | 1/1024 to 1/2048 of the learning rate |

For a smooth mask, the distance between a share and a mask is proportional to the update's norm times the square root of the mask's Fisher information. That root, times 10,000:

| Bits of the uniform terms | 15, 14 | 14, 14, 14 | 15, 14, 12 | **15, 14, 13** | 15, 14, 13, 12 |
| --- | --- | --- | --- | --- | --- |
| | 2.06 to 2.26 | 1.30 | 1.23 | **1.11** | 1.06 |

The third term halves the distance for two more bytes of key stream per element. A table of quantiles was rejected by reasoning: each step in its density is an edge.

## Privacy

`python -m experiments.share_leakage --quota N` trains 1,024 samples per step. Cells are the total variation distance of the largest update in steps 5, 60 and 200, and in parentheses that of the median update in step 200.

| Samples per visit | 2 | 8 | 32 | 128 |
| --- | --- | --- | --- | --- |
| 32 bits, uniform mask | 0.043 (0.000) | 0.087 (0.026) | 0.180 (0.112) | 0.341 (0.287) |
| 16 bits | 0.019 (0.000) | 0.038 (0.014) | 0.072 (0.052) | 0.072 (0.062) |

The old distance grows with the number of parameters, and the new one with its square root. For a model with less than about a fifth of the stand-in's parameters, the new distance is therefore the larger one, although it is then under half of the table's.

`experiments/protected_capture.py` and `protected_run_recovery.py` decoded one run of 512 steps on CLINC150, with 10 samples per visit and with noise. Percent of the 433 tokens that only one target has, and in parentheses for absent members:

| Both shares | Worker's share, or the mask | Operator's products | Custodian's products | Released sums |
| --- | --- | --- | --- | --- |
| 39.7 (1.0) | 1.6 (1.7) | 1.2 (2.9) | 1.4 (1.0) | 1.4 (1.9) |

No single view attributed tokens beyond chance: the smallest permutation p-value was 0.13. The control fell from 63% with 32 bits and without noise, partly because it now includes the rounding error.

## What we got wrong

**The sum's last digits separated the updates.** Each update is a multiple of its own unit, and a step whose own noise reached the floor had no supplementary noise. The sum modulo the other members' common unit then contained only the one member with another unit,
with only its own noise. A review by a model that had not written the code recovered 98 to 100% of such a member's rounded elements, for example beside 399 members of 10 samples. The decoders above missed it, because they treat a sum as real numbers.
Now the custodian always adds 1/256 of the highest floor, whose deviation exceeds every unit in the step. `test_sum_modulo_the_other_members_unit_does_not_show_the_last_update` fails without that.
An update from `operator` whose noise is below the step's unit would likewise show in the fraction of the sum, so the service then adds one sample's noise.

**Small norms vanish in the rounding error.** The pay for memorized rows depends on norms far below one unit per element. Subtracting the error's known variance leaves a quarter of it as the estimate's own noise, which is as large as a converged model's median update of two samples.
So the node seals the ratio of the two in steps of 19%, and the custodian scales its estimate by that. A false ratio hides at most twice the rounding error.

## Training

Steps to a loss of 0.25, with 512 visits of 2 samples per step, for which the rounding is coarse. Each pair has the same samples and noise, in one process.

| Seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| 32 bits | 65 | 78 | 83 |
| 16 bits | 69 | 78 | 78 |

## Checking

The checker used to allow for the whole rounding error, which would now hide a wrong verdict. It repeats the rounding, and accepts the other level only for elements within float32 error of a boundary.
That error was at most 6e-5 units in 96 updates of the stand-in, and the margin is 3e-5 times an element's size plus the root mean square. The replayed model is then within 1e-6 of a median update, also on MiniLM.
The simulator no longer uses a finer unit than the product.

## Time

Looking up the noise inside the rounding kernels, instead of writing it to a vector, changed the node's `create_update` from 1.19, 1.14 and 1.06 ms to 0.86, 0.94 and 0.81 ms with cold caches.
The custodian's expansion went from 1.46, 1.36 and 1.34 ms to 1.17, 1.05 and 0.96 ms. OpenSSL computes 1.1 MB of the AES-CTR stream in 0.29 ms, and the same bytes as GCM in 0.14 ms.
[The custodian's entry](custodian.md#measurements) has the effect on a whole step.

## The design in release 0.5.0

### The rounding and the mask

A protected path has the `codec` `int16_shares`. Its rounding follows from the step's record, the entry's sample count and discount, and the node's noise:

```text
step_unit = the largest power of two up to step_rate * sqrt(max(1, 4096 / batch_size)) / 1024
unit      = the smallest multiple of step_unit from deviation / min(1.5 * sqrt(sample_count), 8) on
applied   = unit * round((update + noise) / unit)
```

`deviation` is that of the update's noise. The noise makes the rounding unbiased, and is raised to 0.625 units if a large discount leaves less. The rounding adds about 4% of the noise's variance for one sample, 0.4% for 10 and 0.1% from 29 on.
An element is limited to 4,095 units without its noise, which is over 500 deviations. The supplementary noise is rounded to `step_unit`, and always exceeds every update's `unit`.

The mask is the sum of three uniform integers of 15, 14 and 13 bits. Entries of earlier releases have the `codec` `float32`, and are recomputed with their 32-bit rounding.

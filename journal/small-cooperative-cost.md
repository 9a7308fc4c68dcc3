# What a small cooperative pays for a pretrained encoder

## Problem

Nine protected members needed about 6.7 times the CPU time of centralized PEFT for the same accuracy of MiniLM. The target is 2.5, with default settings.

`experiments/peft_comparison.py` now counts the CPU time of every process from `cluster up` on, by role and by the scorers' jobs. PEFT runs on one thread, which is its cheapest, and its clock omits the imports.
All figures are from four cores of a busy Ice Lake machine, on which PEFT's own steps took 0.46 to 0.53 s. The data is CLINC150 (Larson et al., 2019).

## Where the time went

CPU seconds per step of 1,024 samples. The first column is steps 10 to 30 on three cores, and the second steps 60 to 120 of seed 2.

| Part | Before | After | Change |
| --- | --- | --- | --- |
| Nodes | 7.4 | 4.0 | They cache the frozen layers. That explains 2.5 s, and the machine's load the rest. |
| The draw | 5.0 | 0.9 | 256 samples instead of 1,024. **This changes an estimator.** |
| Curvature directions | 0.4 | 0.3 | |
| Control visits | 0.4 | 0.1 | None: there are fewer after step 48. |
| Sketches, held-out loss and subset | 0.5 | 0.4 | |
| Periodic checks | 0.3 | 0.1 | They follow the draw. |
| Replicas with etcd, orchestrators and API servers | 3.7 | 1.2 | They use half a core whatever the rate, so shorter steps cost less. |
| Workers and custodians | 0.9 | 0.3 | Likewise |
| All | 18.6 | 7.3 | |

Starting the cluster takes another 80 to 110 s, mostly for loading the model three times.

## The nodes' cache

A node with 1,700 rows meets each again after 15 steps, and the three frozen layers are a third of a visit. A node with millions of rows would fill 96 MB for nothing.
So the first use of a row only reserves its room, and the second stores its states if the reservation has not been evicted. That needs no setting, and costs one more epoch without the cache, or about 28 s here.

## The draw

The draw grew with a step's duration, because the payout error depends on the samples drawn per month. That constant was measured with 10 samples per visit.
A score grows with its visit's samples, and the draw's error in it with their square root, so the draw may fall in proportion to the mean quota. It now does, down to `validation_draw_size`.
It is also no longer rounded up to a multiple of that. The reference workload keeps 256, and `minilm.toml` keeps 1,024.

`experiments/encoder_training.py --measures-draws` scores six updates of each kind on the whole pool of 3,000 rows. Cells are the mean score and the error of one draw of 256, and of 1,024, in a member's deviation from it, times 10,000.

| Visit | Step 30 | Step 60 | Step 90 | Payout distance over a month of 2 s steps: 256; 1,024 |
| --- | --- | --- | --- | --- |
| 10 samples | 3.0; 2.8, 0.7 | 0.7; 1.3, 0.3 | 1.1; 0.4, 0.04 | 0.039%; 0.009% |
| 114 samples | 43.5; 9.1, 1.7 | 11.1; 6.4, 0.9 | -0.1; 4.3, 0.5 | **0.013%**; 0.002% |
| 114 samples of one task | 33.0; 9.1, 2.1 | 2.4; 3.9, 0.7 | 2.5; 2.2, 0.3 | **0.016%**; 0.004% |

The last column extrapolates these three steps of one seed, as `0.4 * error / score / sqrt(steps)`. Steps 60 and 90 alone give 0.035% and 0.045% for the marked cells, against the target of 0.1%.
The draws had exact importance levels, which favors them. A cooperative that converges after 500 steps has no month of steps: its scores' distance is then about 0.7%, and was 0.1%.
The smoothed rule absorbs such differences: in `experiments/small_cooperative.py`, nine members' amounts differed by 0.013% after 160 steps.

We meant to size the other evaluations by the same rule. None exceeds 5% of a step, and the test of labels and the protected scores depend on their sample counts, so they stayed.

## The learning rate

An earlier experiment used 0.001 for MiniLM, so we suspected that the default of 0.003 was too high for a pretrained model. **It is not.** Test loss and accuracy in percent, without a cluster, for one seed each:

| Members x samples | Step | Lower rate | 0.003 | 0.005 |
| --- | --- | --- | --- | --- |
| 9 x 114, protected | 100 | 0.0015: 0.160, 95.8 | 0.126, 96.3 | 0.128, 96.1 |
| | 240 | 0.0015: 0.111, 96.6 | 0.104, 96.7 | |
| 3 x 171, protected | 80 | 0.001: 0.286, 94.4 | 0.150, 95.3 | |
| | 200 | 0.001: 0.145, 96.2 | 0.130, 96.1 | |
| 6 x 32, consenting | 160 | 0.001: 0.183, 95.3 | 0.117, 96.5 | |
| 6 x 8, consenting | 300 | 0.001: 0.185, 94.6 | 0.136, 96.2 | |
| DistilBERT, 6 x 64, protected | 100 | 0.001: 0.284, 92.4 | 0.274, 91.9 | |

These runs had [integer products](encoder-products.md). A decay from step 25 on, or 0.006 with one from step 15, gave losses of 0.146 and 0.142 at step 80, against 0.133.
With the default rate, `experiments/small_cooperative.py --minilm` had a mean accuracy of 93.8% at step 160, against 93.1% [before](noise-floor.md#independent-measurements); the protected members' own task had 90.2% against 92.3%.

## Result

CPU seconds of the cluster and of PEFT until their first measurement at an accuracy, and the ratio. Measurements are 50 to 160 s apart, and vary by about 0.2 points.
Seeds 0 and 1 ran before the draw lost its rounding.

| Accuracy, % | Seed 0 | Seed 1 | Seed 2 |
| --- | --- | --- | --- |
| 95.5 | 754, 205: **3.7** | 714, 156: **4.6** | 665, 247: **2.7** |
| 96.0 | 915, 392: 2.3 | 714, 207: **3.4** | 890, 247: **3.6** |
| 96.3 | 1,081, 458: 2.4 | 714, 317: 2.3 | 890, 372: 2.4 |
| 96.5 | 1,395, 574: 2.4 | 885, 372: 2.4 | 1,179, 432: **2.7** |

**The target is met half a point below PEFT's final accuracy, and missed at lower accuracies.** The old code ran only 30 steps; extrapolated, it has about 6 in the first row, and 5 in the third.
In the first row, the nodes alone take 1.3 to 2 times PEFT's time: the noise floor sets a batch of 1,024, no rate that we tried needs fewer than about 50 steps, and PEFT needs only 11,000 to 15,000 samples.
No run of the cluster reached PEFT's final 96.80 and 97.04% in seeds 0 and 1, for which it has adapters in six layers and no noise. The best had 96.76% at step 180.

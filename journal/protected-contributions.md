# Protected contributions

**Partly superseded** by [16-bit shares](16-bit-shares.md) and the [noise floor](noise-floor.md). The two shares and the session keys remain.

## Problem

A worker recovers 98% of a visit's words, and noise that stops the decoder costs 19 points of accuracy. Since
[consent](consent-and-certificates.md) became necessary, a member with confidential text could not take part at all. It needed a way to
contribute in which no single party sees its update, while the update is still filtered, scored and credited by itself.

The outline is that of Prio and the IETF's Distributed Aggregation Protocol: two aggregators, a share for each, one of them a seed that
is sealed with HPKE, a minimum batch, and no report in two batches. Those protocols open nothing about one report. Credit needs a few numbers per update.

## Choices

Unless a row has figures, its options were compared by reasoning, and only the chosen one was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Arithmetic | Modulo 2^32: an update and a direction must share 31 bits, so directions need rounding, which fails for large models, and a crafted share can wrap. Modulo 2^64: twice the bytes, and no BLAS. | Shares over the integers. Dot products are plain float64, and a wrapped value is just a large one. Hiding is statistical instead of perfect. |
| One sum per share | A durable record that the standby must share | A session key in each process's memory. No disk, and no coordination. |
| Retries | A node that remembers its visits: an old disk forgets. A custodian that refuses a second sum for one model version: a standby does not know the first, and protected members would lose every retry. | A sample order keyed by the epoch, and visits of at most half of a node's rows |
| When to score | After the release, as for other updates: a custodian that fails between the two would force an abort | Before it. The validation gradient then starts with the step. |
| Who sees the 32 random products | The worker, which has the model and could test known texts with them | The custodian, which returns only the norm |
| The norm | A zero-knowledge proof such as PINE's is exact, but is a proof system of our own in Python | An estimate, with a tolerance of 2 |
| Who asks for the sum | Every host: they could disagree on whether it arrived | The epoch's first worker. It adds the result to its own sum, so the collective and the leader are unchanged. |
| The rules | Stored on the node | Sent with each request, as pinned |

The node seals the minimum and its own weight with its seed, and the worker must state the same values. If the node alone stated them, one member could
demand a group of a million and block everyone. A release that changes the minimum therefore skips older agents as `invalid`.

## Scores

`experiments/protected_scores.py` scores the same updates both ways: four members, 2,000 steps, one seed. Cells are the ratio of the summed scores to
the direct ones, and in parentheses that without the curvature term.

| Steps | 400 members x 10 samples | 64 x 32 |
| --- | --- | --- |
| 0 to 30 | 1.019 (1.036) | 1.023 (1.085) |
| 30 to 120 | 0.998 (1.028) | 1.007 (1.37) |
| 120 to 250 | 1.004 (1.11) | 1.019 (1.48) |
| 250 to 500 | 1.007 (1.17) | 1.10 (2.8) |
| 500 to 1,000 | 1.013 of a negative sum | 1.49 (6.6) |
| 1,000 to 2,000 | 1.06 (1.70) | 1.12 of a negative sum |
| All | 1.017 (1.046) | 1.023 (1.15) |

Most of the excess arises in the first 30 steps, probably because the Gauss-Newton matrix omits a part of the curvature that is large while the residuals are. The late sums
are below 0.4% of the total, so their ratios are large for small errors. A first prototype took each direction from the whole draw. Sixteen samples give the same expectation
at a sixteenth of the cost, if rows are drawn by their loss and labels by `p * (1 - p)`.

## Pay

The target is pay within 3% of an identical unprotected member's over 2,000 steps. These are all runs of `workloads/half-protected.toml`, which has 40 members of each kind with 32 samples each. The last three ran
under `guildhall bench up`, were settled by the cluster, and passed an audit without weights. `experiments/protected_pay.py EXPORT 0 1000 2000` settles their entries again as two months. Cells are the protected members' mean
as a percentage of the others', with the standard error over members.

| Run | Steps | Amount | Net score | Amount for steps 1,000 to 2,000, as a second month | The same without an earlier month | Mean discount in those steps |
| --- | --- | --- | --- | --- | --- | --- |
| Ended early | 1,141 | 100.9 | 103.9 ± 1 | | | |
| Seed 1 | 2,004 | **89.3** ± 0.8 | 100.5 ± 1.1 | **80.0** ± 0.7 | **70.4** ± 1.0 | 7.5% |
| Seed 1, after the fix | 2,001 | 101.5 ± 0.5 | 102.8 ± 0.8 | 100.1 ± 1.0 | 99.4 ± 1.5 | 0.000% |
| Seed 2, after the fix | 2,002 | 100.5 ± 0.7 | 100.8 ± 1.1 | 100.4 ± 1.0 | 100.4 ± 1.4 | 0.000% |

Steps 1,000 to 2,000 have a thousandth of the net score, so their own ratios are noise: 134 ± 67, 125 ± 51 and 97 ± 50.

The first run showed a discount of about 3% from step 500 on, which this entry attributed to the variance of the norms. That was the smaller of two causes, and the discount kept growing.

- **Bias.** A norm ratio divides a member's mean squared norm by that of its trunk part, each relative to the step's median. By step 1,000 the mean is 2.8 times the median. That cancels for a member with a trunk part, but a protected member's denominator
  was 1, and both kinds shared one median. The protected denominators are now raised until their median ratio is 1.
- **Variance.** A horizon of 500 samples contains few hard ones. Protected entries now have 4,000.

Discounts also count against the minimum group, so the 40 protected members were all skipped as `small_group` in 289 steps. That cost more than the discount itself. Justified discounts can still do that to a group near the minimum,
and skipped members add no samples that would improve their standings. **That is an unfixed liveness failure:** `guildhall simulate --protected --seeds 1 --first-seed 1200071` reproduces it, as 1 of 96 new seeds.

The table replays the norms of seed 1 before the fix, without their effect on training. It gives the honest protected members' mean discount in steps 1,000 to 2,000. Copies of the members make up the larger cooperatives.

| | 40 of 80 protected | 40 of 400 | 360 of 400 | Applied norm of four that always scale by 10 | Of four that start at step 1,000 |
| --- | --- | --- | --- | --- | --- |
| Before | 7.5% | 18.0% | 0.56% | 1.06 times their honest norm | 1.16 |
| Only the horizon of 4,000 | 0.30% | 16.7% | 0 | 1.16 | 1.49 |
| Only the calibration | 0.58% | 0.63% | 0.47% | 1.42 | 1.52 |
| Calibration, horizon of 2,000 | 0.03% | 0.04% | 0.01% | 1.40 | 1.64 |
| **Calibration, 4,000** | 0 | 0 | 0 | 1.40 | 1.81 |
| Calibration, 8,000 | 0 | 0 | 0 | 1.41 | 2.10 |

The limit of 150% still holds, but reacts later. A member that starts to double its updates is discounted after 40 to 101 steps, against 5 to 31 with the calibration alone. At ten times, it takes 4 to 7 steps.
Runs beyond 2,000 steps were not measured, and hard samples become rarer there.

A median per kind would need each member's kind in the checkpoint. Normalizing by the step's mean would let a few members raise their own limit. Unprotected entries without a trunk part have the same bias in principle. That was not measured,
and they keep their arithmetic, because the audit recomputes the discounts of released ledgers.

## The norm check

A random row is a Kronecker product, so the estimate's distribution depends on the rank of the update when it is cut into blocks of 512. These are the shares of
400,000 draws from each limiting distribution that pass:

| Update | At the limit | 1.5 times | 2 | 3 | 5 |
| --- | --- | --- | --- | --- | --- |
| Full rank | 1 | 0.996 | 0.53 | 0.003 | 0 |
| One element | 1 | 0.995 | 0.53 | 0.008 | 3e-6 |
| Rank one | 0.9993 | 0.93 | 0.59 | 0.08 | 4e-4 |

So a modified node can send about 1.5 times the limit in every step. The entry records the estimate, `max_norm_percent` discounts a member above 150% of the median, and the rate limit
bounds its pay per sample. The pay of such a node was not measured. A tolerance of 1.5 would need about four times as many rows.

The first version multiplied each block of 512 elements by a random sign. Two equal blocks then cancel in half of the rows, so an update of any size passed with probability 2^-32. A member that
tries in every step of a fast cluster would succeed within years. Continuous factors have no such case.

## Disclosure

The [manual](#what-each-party-learns-from-a-protected-node) has the figures of `experiments/protected_recovery.py`. They are from single steps built with the product's functions, not from captured traffic. The minimum group
is the one that [was measured](minimum-group.md) for other members, who see the same kind of sum. Without limiting the rank, the decoder lists almost nothing from the operator's products, which
understates them. With it, the one figure above chance is 3.6% against 0.5% at 10 samples, or about 7 tokens against 1. With 500 trials instead of 10, it is 2.3% against 1.7%.
Most of the excess was noise, but the remaining 0.56 ± 0.20 points are probably real.

A decoder from an earlier study, on fictional clinic notes, gave these shares of a member's tokens outside the 50 most frequent, over 8 steps of 1,024 samples. In parentheses is the share for an absent member. That corpus is so small that the other
members' samples contain most of the same words, so a sum lists them whoever took part.

| View | Stand-in, 2 samples | 10 | 32 | MiniLM with adapters on all layers, 2 samples |
| --- | --- | --- | --- | --- |
| An unprotected update | 100% (3%) | 92% (13%) | 89% (25%) | 100% (2%) |
| Either share, and the custodian's products | 0 | 0 | 0 | 0 |
| The operator's products | 1.1% (0) | 1.8% (1.4%) | 1.4% (1.3%) | 0 |
| The released sum | 1.1% (0) | 4.0% (3.7%) | 6.7% (6.5%) | 12.8% (14.3%) |
| That sum minus a retry's | 0 | 3.5% (2.8%) | 6.1% (5.5%) | 2.6% (4.8%) |

The last model's real minimum is 8,192 samples, which was not run. Neither was MiniLM with its default adapters.

The first measurement gave the decoder rounded updates, and it then found only 2% of an unprotected visit's words, at a model that had been trained three times as long. A control that weak proves nothing. The
experiment now uses unrounded values wherever a party sees a sum or a product.

### Whole runs

The target is at most 5% of rare words from everything that a party receives in a run, and no attribution beyond chance. **The released sums miss the first part, and with visits of 2 samples the second.**

`experiments/protected_capture.py` records what the real workers and custodian of a local cluster receive in 512 consecutive steps of the stand-in on CLINC150. Eight target members and eight absent ones have 1,024 disjoint rows each.
The others complete the minimum group from 4,116 shared rows. The norm discount and the pause on convergence are off. `experiments/protected_run_recovery.py` decodes each view in every step, summed over 16 steps and summed over the run.
A rare token is outside the 200 most frequent. A unique token occurs in only one member's rows, and the targets have about 450 together. Each column is one run, and the absent members' figures are in parentheses.

| | 2 samples per visit | 10 | 32 | 10, in a group of 4,096 samples |
| --- | --- | --- | --- | --- |
| **Rare tokens of a visit, from its step** | | | | |
| Both shares, as a positive control | 38% (0.2%) | 41% (0.9%) | 25% (1.5%) | 38% (0.9%) |
| Either share, or the custodian's products | 0.0% (0.0%) | 0.0% (0.0%) | 0.0% (0.0%) | 0.0% (0.0%) |
| The operator's products | 0.29% (0.26%) | 0.36% (0.30%) | 0.24% (0.22%) | 0.35% (0.26%) |
| The sum | **14.8%** (0.6%) | **5.6%** (0.9%) | 1.8% (0.7%) | **6.4%** (0.8%) |
| **Unique tokens of a member, from the run** | | | | |
| Both shares | 40% (0.9%) | 63% (1.2%) | 58% (0.5%) | 57% (0.6%) |
| Either share | 2.0% (1.5%) | 0.9% (0.6%) | 2.3% (1.4%) | 1.4% (1.5%) |
| The custodian's products | 2.0% (1.3%) | 0.9% (0.6%) | 1.9% (1.4%) | 0.7% (0.6%) |
| The operator's products | 2.0% (1.7%) | 0.0% (0.6%) | 1.7% (1.2%) | 0.7% (1.2%) |
| The sums | **16%** (0.9%) | **20%** (0.8%) | **13%** (0.7%) | **17%** (0.6%) |
| The sums of the first 256 steps | 3.4% | 6.7% | 1.3% | 7.6% |
| **Rare tokens of a member, from the run** | | | | |
| The operator's products | 22% (23%) | 26% (26%) | 22% (23%) | 23% (23%) |
| The sums | 64% (60%) | 66% (61%) | 55% (51%) | 62% (57%) |
| **Tokens of a sum in the visit of the target with the largest norm** (of the mean target) | **440** (317) ± 21 | 637 (592) ± 27 | 598 (593) ± 24 | 713 (680) ± 26 |

For unique tokens, the standard error of the excess is 1.2 to 2.3 points for the sums, and at most 1.2 for shares and products. No single view attributes unique tokens beyond chance. The smallest of those twelve permutation p-values is 0.02,
for the custodian's products at 2 samples. The operator's products at 10 samples have an excess per visit of 0.06 ± 0.02 and 0.09 ± 0.03 points.

Adding the vectors of many steps gains nothing, even with both shares, so that is a weak test of what the products accumulate. What accumulates is the list of tokens. The first 128 steps yield under 1% of the unique ones, and the count
still rises at step 512. The likely cause is that a model which has memorized most rows leaves a few samples to dominate each sum. Four times the group did not help, though its added members had only the same shared rows. Members see these sums too.

The decoder is the matching pursuit of the earlier study, at rank 16. It listed the same tokens as the original on all 82 views that were compared. That study's two other decoders, tried on two steps, found nothing even from both shares.
Retries, vetoes and MiniLM were not captured.

### Designs against the disclosure of the sums

The product has since gained [noise](bugs/words-in-model-versions.md), and "the product" below means release 0.3.0. `experiments/protected_designs.py` trains the same cooperative without a cluster, with the product's update rule and convergence test, at 0.2 CPU seconds per step:

```sh
OMP_NUM_THREADS=1 python -m experiments.protected_designs CLINC_DIRECTORY --design '{"noise_level": 0.9}' --seed 1 --step-count 2048
```

Two decoders read every trainable linear layer. One is the matching pursuit, which reproduces the cluster's result: 16 to 20% in 512 steps of seeds 0 to 3. The other, the detector, whitens the gradients, adds the scores of three layers and
sets its threshold for 1% false positives. It was tuned on seed 0. Recall is that of the unique tokens for the best single decoder, not for their union, with the absent members' in parentheses. That selection gives about 2% by chance.
Loss and accuracy are on the absent members' 8,192 rows. Visits have 10 samples, and cells have seeds 1 and 2 at step 512.

| Design | Recall, % | Accuracy, % | Loss | Equals unprotected training |
| --- | --- | --- | --- | --- |
| The product | 17.2 (0.9), 17.3 (1.3) | 83.9, 84.1 | 0.92, 0.89 | Yes |
| Freeze `query_key_value` and its norm, which read the embeddings | 22.5 (0.9), 20.9 (1.5) | 84.1, 84.8 | 0.89, 0.85 | If frozen for all members |
| Freeze `feed_forward_output`, which the original decoder reads | 10.0 (1.2), 12.6 (3.0) | 82.0, 82.6 | 1.02, 1.00 | The same |
| Freeze the encoder except `attention_output` | 1.7 (0.7), 2.5 (1.3) | 78.4, 79.6 | 1.22, 1.18 | The same |
| Freeze the encoder | 2.5 (1.6), 2.0 (1.5) | 77.6, 78.3 | 1.26, 1.23 | The same |
| Noise of 0.25 on the sum | 11.4 (0.9), 11.7 (2.1) | 83.9, 84.5 | 0.92, 0.87 | No |
| Noise of 0.5 | 5.5 (1.6), 5.6 (2.6) | 83.8, 84.2 | 0.90, 0.86 | No |
| Noise of 0.75 | 2.5 (0.9), 2.0 (2.6) | 83.4, 84.0 | 0.82, 0.78 | No |
| **Noise of 0.9** | 2.3 (1.8), 1.6 (0.9) | 82.9, 83.7 | 0.74, 0.71 | No |
| Noise of 0.75 on `feed_forward_output` only | 9.7 (0.9), 13.0 (1.7) | 83.0, 83.5 | 0.94, 0.91 | No |
| Clip each update to the previous step's median norm | 2.3 (0.9), 2.5 (0.6) | 79.8, 80.5 | 1.40, 1.34 | If applied to all members |
| Clip to twice that median | 6.8 (1.4) | 80.0 | 1.37 | The same |
| That with noise of 0.75 | 1.9 (1.6) | 79.0 | 1.24 | No |
| Add the updates of 16 samples with random tokens | 14.0 (4.6) | 83.5 | 0.95 | No |

The noise level is the standard deviation per element, relative to the step's learning rate. The second moment includes the noise, so 0.9 is about twice the gradient's root mean square, and it lowers the effective learning rate to about 0.44 times.
That may explain the lower loss. A lower rate without noise was not run.

**The pause on convergence comes too late.** It needs 200 steps without improvement, and recall is already 7 to 11% at step 256. These are the results at each run's first pause:

| Run | The product: step | Recall, % | Accuracy, % | Loss | Noise of 0.9: step | Recall, % | Accuracy, % | Loss |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 0 | 304 | 14.3 (1.4) | 82.1 | 0.99 | | | | |
| Seed 1 | 752 | 22.7 (2.1) | 84.6 | 0.92 | 560 | 2.3 (1.8) | 83.1 | 0.73 |
| Seed 2 | 816 | 23.4 (1.9) | 85.6 | 0.84 | 960 | 2.9 (1.9) | 85.1 | 0.70 |
| Seed 3 | 1,296 | 33.7 (1.7) | 86.5 | 0.91 | 592 | 2.6 (0.6) | 83.7 | 0.70 |
| Seed 1, visits of 2 samples | 352 | 15.0 (1.6) | 78.9 | 1.44 | 352 | 2.5 (0.9) | 77.2 | 1.18 |
| Seed 1, the default batch of about 4,096 | 336 | 15.3 (2.1) | 79.2 | 1.33 | | | | |

Three results were misleading at first:

- **Noise of 0.75 only delays the disclosure.** By step 1,024, recall is 7.6 to 10.6% in three seeds. With 0.9, it is 2.9 to 3.9% there, and 5.1% (3.9%), 3.6% (3.2%) and 3.5% (0.9%) at step 2,048, where the product has 32% for seed 1.
- **Protecting one layer stops only the original decoder,** which then lists at most 1.6%. The detector reads the tokens from the other two layers.
- **The figures of the two largest freezes prove little.** From a single gradient of 2 samples, the decoders list at least 96% of the rare tokens from each of those three layers, but 13% from `attention_output` and 5% from the trunk. A better decoder for pooled vectors may exist.

**Recommendation: the custodian adds noise of 0.9 to its sum of masks,** so that the operator cannot subtract it. It costs 0.5 to 2.8 points of accuracy at the pause. The model would then equal unprotected training only up to that noise, so that requirement must change.
The designs that keep the equality and stay below 5% cost 3.6 to 6.3 points at step 512, against at most 1 there, and frequent clipping [rewards random labels](incentives.md).

This is not differential privacy, and the margin is small: the best of 100 detector variants, selected on 1,024 noisy steps of seed 0 by a script that was not kept, reached 5.5% against 3.7%. Attribution, pay, verification, MiniLM and groups with
unprotected members were not measured with noise. The other members repeat 4,116 rows and so memorize them early, which probably hides the targets worse than distinct data would.

## Review

A model that had not written the code reviewed it against the manual, and found two serious faults, and a third in the fix for the first.

- **The custodian could reconstruct an update.** The random rows were new in every step. If the group stayed just below the minimum, the model never changed, and a node with one visit's worth of rows sent the same update forever.
  After 5,000 steps, the reviewer's estimate had a cosine of 0.78 with it. The bound on dot products was per share, where it had to be per update. A node now needs as many rows as the minimum group, which also replaced
  a weight for repeated samples, and the rows change once in 16 steps. The operator's six directions still change in every step.
- **The first fix, rows that lasted 1,024 steps, broke the norm bound.** Whether a share was accepted is enough to search for a blind spot. A node that kept each accepted perturbation reached a median of
  2.2 times the limit in 16 steps, 5.3 in 128 and 600 in 1,024.
- **A custodian that answered just within the timeout stalled everyone,** since a step had many requests in a row. The timeout now runs from each share's arrival.

It also found that an answer of the wrong size ended every epoch, and that the norm check was weaker than stated for updates of low rank. The benchmark still checks a protected score only from above.

## The fault test

Its first version had 10 protected members with one node each. The default stragglers then left fewer than 8, which correctly skipped the rest, so each member got a second node. That version also partitioned the
custodian, which sends all of the cluster's traffic through proxies in the test's process. It failed twice on a busy machine, with unanswered API requests and no violation: the
proxies waited for a core in 11 of 15 seconds. It now pauses both custodian processes instead, and partitions are left to the simulator. Its narrow model then missed the
fault tests' new limit on the loss, 1.17 against 1.15, so it uses the default stand-in, for which that limit was set.

## Speed

- The first run with 400 members committed 8 steps in two minutes. A worker encrypted 133 requests of 1.7 MB without serving its heartbeats, and each TLS connection kept a buffer of that size, 1.5 GB per worker.
  Writing frames in parts of 256 KiB and yielding between requests fixed both. They were not measured separately.
- Reading the backend's description queries the processor. Once per visit, that was about a seventh of a worker's samples.
- One matrix product over eight shares was no faster than a product per share (0.8 against 0.65 ms each, the second from its parts), because the rows do not fit a cache.
- Requests of at most eight shares would have cost a custodian at 100 ms about 17 round trips per step. A request now takes all that wait.
- Sending the requests is 60% of a worker's time. Probe gradients in 16 bits would save about a seventh of those bytes, and were not tried.

Three alternating pairs of 40 s, with 400 members of three nodes on 6 cores of a shared machine:

| | Steps per second | CPU seconds per step: agents | Workers | Scorers | Custodians |
| --- | --- | --- | --- | --- | --- |
| Unprotected | 0.53, 0.58, 0.65 | 1.75 | 1.29 | 0.86 | |
| Protected | 0.35, 0.35, 0.35 | 3.86 | 2.20 | 0.46 | 0.55 |

The CPU times are medians. A run has only 14 to 26 steps, and the cores were not saturated, so the ratio of the CPU times, 0.55, is the safer figure. On MiniLM, steps 1 to 8 began 20.6 s apart against 13.9 s, in one run each. Both skipped about a tenth of the members as late, and neither was verified.
Unprotected training was not timed before and after
this change. A step without a session key has no further message or wait.

## The design in release 0.5.0

### The protocol

1. Each custodian process creates an X25519 **session key** in memory, and signs it with the key that nodes pin.
2. A worker sends the node [the model's latest change](model-deltas.md#what-a-node-receives) and the member's rules. The node builds [its update](visit-types.md#the-update), adds its noise, [rounds](16-bit-shares.md#the-rounding-and-the-mask) the result and evaluates the rules on that.
3. If the update passes, the node expands a new random seed to a mask with AES-256-CTR, and sends the worker the update minus the mask and the noise. It encrypts the seeds of both for the step and member, together with its floor and its `min_member_count`,
   under a key that it has sealed with HPKE for the session key. The custodian's share is the mask plus the noise.
4. The worker passes the seeds on while the step continues. It and the custodian multiply their shares with the same vectors, which yields the fingerprint, the score, the [label product](label-test.md#wrong-labels) and an estimate of the norm without the noise.
5. After the step's last reply, the custodian answers one request: with the sum of its shares and their products, for exactly the members that it accepted and whose `min_member_count` is met. It first adds the supplementary noise that the highest sealed floor requires.

A standby or a restarted process has another session key, so no share can enter two sums. Entries record `is_protected` in their path, and `guildhall entry verify` recomputes them like any other.

### Scores and pay limits

With either scoring method, a protected score estimates a second-order expansion of the [score](../docs/pay.md#scores). In [one run](bugs/words-in-model-versions.md#measurements) of 2,000 steps of
`workloads/half-protected.toml`, protected members were paid 99.4 ± 0.8% as much as otherwise identical members.
In [17 runs](bugs/words-in-model-versions.md#measurements) with 10 members of each kind, they averaged 98.9 ± 1.7% for steps 250 to 1,000, when the model had nearly converged. Single runs gave 89 to 114%. A score includes the harm of the update's own noise, which cost about 1 to 2% of the pay then.

| [Pay limit](../docs/pay.md#discounts) | For a protected member |
| --- | --- |
| Quotas, the discount for small datasets, identical datasets, wrong labels, the rate limit | Unchanged |
| The norm limit | The custodian estimates the norm, without the noise, from 32 random projections, and refuses an estimate above twice the limit. A modified node can pass with about 2.4 times the limit, and occasionally with more. An honest update is refused in at most 0.07% of steps. |
| `max_norm_percent` | Compares that estimate with the median protected member's, over about 4,000 samples. Hard or new data also has large norms, so this discount only shrinks the update. Its samples count in full, and the entry records that part of its `discount` as `norm_discount`. |
| `min_novelty_percent`, validation overlap, random words | **Do not work**, because they need activations. Exact repeats earn less once the model has [memorized](../docs/pay.md#settlement-rules) them. A discount for repeats from before a member became protected stays until it sends activations again. |
| The member's own rules | Only its node can evaluate them. A modified node can ignore them, and `entry verify` shows that to the member. |

### What each party learns from a protected node

The operator and the [custodian](../docs/privacy.md#protected-nodes) are trusted to follow the protocol, and not to share what they know.

| Party | Learns |
| --- | --- |
| The operator, about each node | Its sample count and dataset digest, its network address and its response times. The time of a visit depends on the length of its texts. |
| The operator, about each visit | The sample positions, and how many samples the member's rules excluded. For a veto, the rule and its measurement. Otherwise the gain under each `max_total_skill_gain` rule, and a share. |
| The operator, about each update in the custodian's sum | Eleven dot products (four for the fingerprint, six for the score and the [label product](label-test.md#wrong-labels)) of the update with its noise, and an estimate of its norm without the noise, also if the step is later aborted |
| The operator, about each step | The sum of the protected updates with their noise and the supplementary noise, and that noise's fingerprint. That includes steps that are later aborted. |
| The auditor | The [entries](consent-and-certificates.md#what-the-service-keeps), which keep each update's fingerprint, score, norm and gains, the evidence on its labels, and the number of excluded samples |
| The treasurer | The entries without fingerprints, norms, gains, label products and measurements, and only averages of the member's relative norms: over each month, and in its [standing](../docs/pay.md#discounts) |
| The custodian | For each update that passes: the member's index, its worker, the time, whether the same running node sent an earlier update, the seeds of the mask and the noise, and 32 random dot products of the update without its noise. For a small update, also its norm within about 5%. The variance of its noise and its floor give its sample count and discount. For each step: six gradients of validation samples, and the trunk's weights, each multiplied by a factor from the optimizer's state. It receives no share of the worker's and no sum. |
| Other members | The model versions, as [below](noise-floor.md#what-other-members-can-read) |

The operator's share is the update under a mask whose deviation is over 1,300 times that of the update's noise. The table shows the total variation distance between one share and a mask alone,
which limits how much better than a guess anyone can tell the two apart. It is the largest in [200 steps of the stand-in](../experiments/share_leakage.py), and grows with the square root of a model's trainable parameters.

| Samples per visit | 2 | 8 | 32 | 128 |
| --- | --- | --- | --- | --- |
| Distance | 0.019 | 0.038 | 0.072 | 0.072 |

From either party's shares and dot products of 512 steps, [a decoder](../experiments/protected_run_recovery.py) listed at most 1.6% of the tokens that only one member has, and up to 2.9% for a member that took no part. From both shares together, it listed 40%.
These are lower bounds from [one run of the stand-in on CLINC150](16-bit-shares.md#privacy) with 10 samples per visit. They were not measured for MiniLM.

### What protection does not prevent

- **The operator and the custodian together** can add both shares, and then read as much as [from an unprotected visit](consent-and-certificates.md#what-the-operator-can-read), vetoed updates excepted. So can an operator whose key
  a node has pinned by mistake. The custodian's stored key opens no earlier share. A copy of its process's memory opens every share for that session key, and nodes accept a session key without a time limit, so the custodian must then create new keys.
- **An operator that changes the service's code** can isolate one update with only its own noise. It admits the members, so it can meet a node's `min_member_count` with shares that it made itself, and whose noise it knows. It can also repeat a visit, or choose the weights,
  the vectors of the dot products and, unless the member has [keys](../docs/keys.md), the rules and the probes. Neither the node nor the custodian can detect that.
- **Members that work with the operator** can subtract their own updates and noise from the sum. So can an operator that guesses their data.
- **Testing a known text.** The dot products show whether a guessed sample was probably in a particular member's visit. Without noise, that test was right in up to 73% of cases for the operator, and 79% for a custodian with the model, where guessing gives 50%.
- **How well your labels fit the model.** The label product of one visit shows that half of its labels are wrong with an AUC of 0.92 for 2 samples and 1.00 for 32, where a guess has 0.5. With 32 samples, it also shows whether the model has already trained on your rows (0.96).
  It adds at most 0.01 to the other products' AUC for a known, correctly labelled text or for your task, and up to 0.08 for a known text with a wrong label. These are lower bounds from [two runs](../experiments/label_disclosure.py) of the stand-in on CLINC150, with noise.
- **Many visits.** The operator learns seven new directions in every step, and the custodian 32 in every 16 steps, or when the member changes its worker. While the model changes little, these add up to an estimate of a node's mean gradient.
  That is why a node needs as many rows as the lowest floor has samples. Repeated rows, or rules that exclude most rows, defeat that condition.
- **The custodian with the model,** which any member can give it, can test known texts and use that estimate. With consecutive versions, it can also subtract all noise that it has added.
- **Everything [that the noise does not hide](noise-floor.md#what-the-noise-does-not-hide).**

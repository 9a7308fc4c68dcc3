# A run's model versions revealed the words of nodes that had not consented

**Found by** the developer of protected contributions, and reported again by the independent testers of the journal and the documents (all models).

**Symptom.** From consecutive model versions, which every member can download, a decoder [listed 13 to 34%](../protected-contributions.md#designs-against-the-disclosure-of-the-sums) of the tokens that only one member has.

**Cause.** Only the other members' gradients hid an update. Once the model has memorized most rows, a few hard samples dominate each sum, in a group of any size.

**Fix.** The update of a node with `protected` or `operator` includes Gaussian noise before its rules, fingerprint and score. The model therefore still changes by exactly the filtered updates.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where the noise goes | On the sum, with its own fingerprint: no rule would see it, and that fingerprint could explain any difference to the audit | In each update, with a variance proportional to its samples and its squared discount factor |
| Who adds a protected node's noise | The node alone: the estimated norm would include it, so a modified node could replace its noise by a larger gradient | The custodian, from a seed that the node seals. The node adds the same bits for its rules. The norm excludes them. |
| Who adds it for `operator` | The node, which does not have the whole update | The worker, after it has taken the norms. The tests for repeats and labels read activations, which have no noise. |
| The secret | The node's data: others can guess public rows. The certificate's key: renewals replace it. | A key file on the node, and a random nonce in the entry. Synthetic data uses its seed, so that a benchmark can replay it. |
| New noise for a repeated step | The epoch alone: two restores of one backup can share it | The nonce |
| Nodes that share one seed, so that their noise adds coherently | | The step and the member's index enter the expansion |
| One such node among consenting ones | It would need the whole step's noise, whose curvature term would cancel its score | Only updates with noise count toward the minimum group |
| Agents before 0.4.0 | Adding noise after a protected node's rules: the applied update would be unfiltered | They are refused unless they have `members`. |

**The second moment.** It includes the noise, so it settles where the noise's variance is 0.81 / 0.19 times that of the summed gradient. That ratio fell if some applied samples had no noise or a discount.
A step with noise now decays the moment only by the samples that have it, which keeps the ratio and the bound in every group.

**Review.** At first, older agents with `operator` kept training, and their worker derived the noise from the nonce alone. An independent tester (a model) showed that an auditor could then remove 87% of a step's noise variance,
which also exposed an upgraded member, and that the older `entry verify` failed on honest entries. It also found that the preflight missed a damaged key. Both are fixed.

## Measurements

`experiments/version_recovery.py` trains the [minimum group](../protected-contributions.md#whole-runs) on a local cluster, whose discounts are off, and decodes its export. Cells are the percentage of the targets' unique tokens, and in
parentheses that of the absent members'. Each decoder has its best layer. The audit passed in every run, and so did `entry verify` for one entry of each target.

| Run | Version | Pursuit | Detector | Accuracy, % |
| --- | --- | --- | --- | --- |
| Protected, seed 21 | 899, the first pause | 2.2 (0.6) | 3.3 (1.3) | 84.6 |
| | 1,024 | 2.6 (0.6) | 3.1 (1.5) | 84.8 |
| Protected, seed 22 | 546, the first pause | 1.1 (1.3) | 1.7 (0.9) | 83.7 |
| | 1,024 | 1.5 (1.5) | 2.5 (0.9) | 84.9 |
| Protected, seed 23 | 993, the first pause | 2.0 (0.9) | 4.2 (1.5) | 84.7 |
| | 1,024 | 2.0 (0.9) | 4.2 (1.5) | 84.9 |
| Without noise, seed 21 | 339, the first pause | 12.4 (0.2) | 17.0 (0.8) | 83.0 |
| | 1,024 | 30.3 (1.3) | 33.4 (1.7) | 86.0 |

The target was 5%. The detector stays above its control and still rises, so **a longer run or a better decoder can exceed the target**.

The following runs have one seed each and no cluster. They used `experiments/protected_designs.py` with changes that were not kept, and show version 1,024.

| Group | Pursuit | Detector | Accuracy, % |
| --- | --- | --- | --- |
| 4,096 samples without noise | 21.5 (1.1) | 24.3 (1.1) | 82.8 |
| All of them with noise | 2.3 (1.8) | 1.5 (0.2) | 82.2 |
| A quarter with noise, and the earlier second moment (**failed**) | 5.7 (1.8) | 8.4 (0.0) | 83.3 |
| A quarter, and a moment as if all had noise (**failed**) | 1.9 (1.8) | 5.5 (1.4) | 82.3 |
| A quarter, and the chosen moment | 1.9 (2.3) | 1.9 (0.7) | 80.5 |
| The minimum group; the targets and the noise start at step 384 | 2.5 (1.6) | 3.4 (0.9) | 84.4 |
| The same, but they take part in every fourth step from the start | 2.7 (1.6) | 1.9 (2.0) | 82.7 |

The last two matter because the moment needs about 100 steps to settle, and four times as many if a quarter of the batch has noise. Until then the noise hides less.
MiniLM, visits of 2 samples and runs with vetoes were not decoded.

**Pay.** In one cluster run of `workloads/half-protected.toml`, settling 2,000 steps gave the protected members 99.4 ± 0.8% of the others' amount and 99.0 ± 1.4% of their net score. Steps 1,000 to 2,000 as a second month gave 98.7 ± 1.1%.
Nobody was discounted, and the audit passed.
Two runs with 10 members of each kind gave the protected ones 101 and 102% in steps 0 to 250. In steps 250 to 1,000, when the model had nearly converged, they received 96 ± 5 and 94 ± 7%, and those with `operator` 97 and 93%.
Those errors are too large to confirm the target of 3% for such a month, so we ran 17 more seeds on a local cluster, with synthetic data and quotas of 128. Nobody was discounted.
Their entries were settled offline with different months. Cells are the last month's amount in percent of the consenting members', with the standard error over runs.

| Months end at steps | Protected | `operator` | Points lost to the noise |
| --- | --- | --- | --- |
| 250 | 100.6 ± 0.2 | 99.8 ± 0.2 | 0.2 |
| 250 and 1,000 | 98.9 ± 1.7 | 98.0 ± 1.2 | 1.7 ± 0.3 |
| 250, 500 and 1,000 | 100.1 ± 1.1 | 99.9 ± 0.9 | 0.8 ± 0.1 |

Noise raises the loss through the curvature term, by about 7% of a mean score after step 250. For the last column, we took that term from two simulations of this cooperative, added it back to the scores and settled again.
The mean is thus within the target, although the second row's error alone does not exclude a larger loss. A single month is often outside it by chance, in either direction.

## A late newcomer

**The [noise floor](../noise-floor.md) later fixed this case.** The independent privacy tester (a model) let a member with `operator` and 8,192 new rows join a minimum group at step 1,216. The detector listed 8.1 and 6.5% of its unique tokens, and about 2% of absent ones.
The founders' rows are memorized by then, so the newcomer is the whole sum. It stays at the norm limit, which does not decay, and the noise is as large as the sum instead of twice as large.

These attempts ran without a cluster, with two seeds each. The newcomer took part in 512 steps.

| Change | Tokens listed, % | Fall of the loss | Why it was not kept |
| --- | --- | --- | --- |
| None | 6.6, 5.2 | 0.54, 0.57 | |
| Limit each update to half of a minimum group's noise | 3.5, 4.8 | 0.41, 0.43 | A consenting member would score a third more with the same rows. |
| Limit it to a third | 2.9, 2.7 | 0.29, 0.30 | The same, by more |
| `second_moment_rate` of 0.2 | 3.5, 5.0 | 0.67, 0.71, from a higher loss | The newcomer stayed at the limit, with the same noise. |
| A noise level of 0.95 | 4.4, 3.8 | 0.45, 0.47 | The cluster had listed more than this simulation, so the margin is too small. |
| A noise level of 0.97 | 3.3, 3.6 | 0.40, 0.42 | In one cluster run, protected members then earned 90 ± 8% of the consenting ones' pay in steps 250 to 1,000, against 96 ± 5% at 0.9. That does not exclude a loss of pay. |

Two cluster runs of the newcomer at 0.97 were starved of CPU time, and gave no usable figure.

## Cost

- **Accuracy.** 1.2 points at version 1,024 on the cluster, and 0.6 to 2.3 in the larger group.
- **Speed.** Expanding the stand-in's noise takes 0.3 ms with warm caches. In two pairs of 20 s of that workload on a busy machine, the custodian's CPU time per step rose from 69 and 101 ms to 129 and 148 ms.
  The step rate fell from 6.1 and 3.9 to 4.2 and 1.8 per second, but the machine's load varied as much.
- **Availability.** Nodes with `operator` no longer reach their minimum with the help of consenting nodes. Their agents must be upgraded, and so must all agents before 0.3.0. Protected nodes pause until the service, the custodian and their agents are upgraded.
- **Rules.** `max_update_norm` sees the noise, and a skill rule with a limit near zero can be decided by it.
- **Storage.** An entry with noise has 16 more random bytes, and a node has a key file to keep.

## Tests

`tests/protection/test_disclosure.py` decodes with and without noise. With four noise seeds, its best decoder listed 2 to 5% of the unique tokens, 3 to 6% at a level of 0.45, 20 to 30% at 0.2 and 68% at 0.05. Its limit is 10%.
The checkers compare each entry's `has_noise` with its node's disclosure, and require distinct nonces from the node's key. `tests/integration/test_noise_keys.py` verifies entries on a cluster, and the float64 replays of `tests/integration/test_protected_members.py`,
`tests/integration/test_minimum_group.py`, the benchmark and the simulator reproduce the noise from the keys. See also `test_noise_enters_the_products_and_the_sum_but_not_the_norm`,
`test_noise_settles_at_the_same_multiple_of_the_gradient_in_every_group` and `test_nodes_without_noise_do_not_complete_the_minimum_group`.

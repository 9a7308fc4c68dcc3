# A noise floor instead of the minimum group

## Problem

The [minimum group](minimum-group.md) withheld a protected update unless its step had 1,024 samples from at least 8 such members. Real consortia have 3 to 16 organizations.
Three protected members beside six consenting ones never trained. With all nine protected, three members' skill rule withheld the other updates in 44 of 49 steps.
So one member's rule decided on other members' updates, and each fix of the schedule produced [another way to starve a group](bugs/starved-groups.md).

A prototype let the observer subtract every update but those of 1, 3 or 8 members, and kept the noise of 1,024 samples. The decoders listed about as much as from a whole group.
The noise hides the words, and the other members' gradients add little.

## Design

These options were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who adds the missing noise? | Each node adds a whole floor: its curvature term would cancel the score, and a skill rule would be decided by noise | The custodian for the protected sum, and the first worker for `operator` nodes. It belongs to no entry. |
| Where does its seed come from? | A secret of the custodian: nobody could ever check it, not even a benchmark | A hash of the seeds of the updates that it hides. Their members together can reproduce it, and nobody who could learn anything from that. |
| A single protected member then knows the custodian's noise, which also hides `operator` nodes | Two independent floors: twice the variance in a mixed cooperative | The release request has a salt from the `operator` nodes' seeds. |
| A member can subtract its own noise | Counting each member for at most an eighth | A floor is at least eight visits, so plain sums suffice. |
| A discounted update | The whole floor: a member with a 99% discount would cost everyone the full noise | The floor shrinks with the update. |
| Could the "noise" hide a vetoed update from the audit? | Revealing its seed to the auditor, who could then subtract it | The entries determine its variance, and its fingerprint must have a size that such noise can have. A service that forges records could already defeat fingerprints. |
| A demanded member count that a veto leaves unmet | One partial sum for each demanded value: a vector for each in every step | A second round among the workers, only then. The custodian expands the omitted masks again. |
| Consent of an upgraded node | Emulating the old rule: it would keep the group's code | It sends nothing until `agent.toml` has `min_member_count`, so the acceptance and the demand are one key. |
| Which updates get the tighter norm limit? | All in a step with noise: one member's connection would change the others' updates | Only those with noise. A protected newcomer therefore learns more slowly than a consenting one. |

**The second moment.** Release 0.4.0 decayed it only by the samples with noise, so all updates together settled at half the size of the noise. With one protected member among 400,
that would have shrunk every update to a fifth, and with few members present the moment would have collapsed. The decay now cancels the noise's expected square and counts the applied samples,
so each update settles at 0.44 times its size without noise. That is the size it had in a minimum group. Records before format version 5 replay with the earlier rule.

## Measurements

`experiments/noise_floor.py` trains the stand-in on CLINC150 without a cluster, with a batch of 1,024 that consenting members complete. The observer subtracts their updates.
Cells are the percentage of the protected members' unique tokens after 1,024 steps, and in parentheses that of absent members, for each decoder's best layer. Semicolons separate seeds.
One founder has only about 50 unique tokens, so one token is 2 points.

| Protected members x samples | Pursuit | Detector | Accuracy, % | Without noise: best decoder, accuracy |
| --- | --- | --- | --- | --- |
| 8 x 2 | 1.8 (2.6) | 1.3 (0.9) | 80.7 | 58.7, 82.4 (another seed) |
| 8 x 8 | 2.9 (1.3) | 1.8 (0.9) | 84.5 | |
| 8 x 32 | 2.1 (1.4); 1.8 (2.3) | 1.7 (2.1); 1.3 (1.5) | 85.3; 85.7 | 22.7, 86.4 |
| 8 x 128 | 3.6 (2.8); 3.1 (1.7) | 2.1 (1.8); 1.8 (0.9) | 82.8; 83.4 | 8.3, 84.2 |
| 8 x 128, with a floor of 16 visits | 3.0 (2.8) | 2.3 (0.9) | 82.2 | |
| 6 x 171 | 2.6 (2.8) | 1.7 (0.4) | 80.8 | |
| 3 x 128 | 3.5 (4.8); 4.0 (1.9) | 2.4 (1.6); 1.3 (1.3) | 81.2; 82.6 | 21.2, 83.8 (second seed) |
| 3 x 128, with a floor of 16 visits, second seed | 2.6 (1.9) | 2.0 (0.9) | 81.7 | |
| 3 x 171 | 4.0 (3.2) | 2.0 (0.9) | 80.9 | |
| 3 x 171, without other members | 0.7 (2.3) | 1.3 (0.9) | 72.9 | 27.2, 75.3 |
| 1 x 128 | 1.6 (3.5); **6.5** (1.3) | 3.2 (0.9); 4.3 (0.9) | 79.6; 80.0 | |
| 1 x 171 | 3.8; **5.5**; 2.2; 1.6 | 1.9; **5.5**; 4.3; 3.1 | 77.1 to 78.2 | |
| 1 x 171, without other members | 0.0; 1.9; **5.5**; 0.0; 1.6 | **6.5**; 3.8; 3.6; **6.5**; 1.6 | 46.8 to 48.6 | 63.0, 55.6 |

**Single runs with one member exceeded the target of 5%,** in 5 of 11 runs, each time with three tokens, in varying layers. Choosing the best of 13 layers and decoders favors such luck.
Averaged over seeds before that choice, the last three rows give at most 3.3 (0.9), 2.8 (2.5) and 2.9 (1.0). So a small real excess is likely.

The pursuit has no calibrated threshold, and lists up to 4.8% of absent members' tokens when visits are large. A floor of 16 visits lowered its figure by 0.6 to 1.4 points,
and cost 0.6 to 0.9 points of accuracy. The floor of 8 stayed: six members with equal quotas then have 1.3 batches of noise instead of 2.7.

A newcomer with 8,192 rows joins after step 1,216. It is at its norm limit in nearly every step, so the limit decides. Cells show the detector. With the chosen limits, the pursuit listed at most 1.8%.

| Samples | Only the policy's limit | 0.3 of the floor's noise | Also twice its own noise (chosen) |
| --- | --- | --- | --- |
| 2 | 2.1 (0.9), never at the second column's limit | The same | Not run |
| 4 | | 3.6 (0.4) | 1.1 (1.1) |
| 8 | **10.8** (1.1) | 4.7 (1.1); **5.7** (1.5) | 2.5 (2.1); 2.6 (0.4) |
| 16 | | 2.9 (1.1) | 2.0 (0.4); 3.0 (0.9) |
| 32 | **9.5** (0.5); **8.8** (0.4) | 3.0 (1.8); 2.5 (0.9); 3.7 (1.5) | The same |
| 64 | | 1.1 (1.5) | The same |
| 128 | 3.0 (0.7) | 1.9 (1.6); 1.6 (0.0) | The same |

Without noise, the pursuit listed 46.8% at 32 samples. A limit of 0.2 gave 1.7% at 32 samples and 2.1% at 128, and cost the newcomer's runs another 0.7 points of accuracy.

**A wrong guess:** we expected large visits to be the hard case, and at first limited an update only to 0.3 of its floor's noise. Small visits are harder, because a few samples share the whole norm.
The second limit, twice the update's own noise, binds below 23 samples. With both limits, the accuracy 1,024 steps after a newcomer joined is about 1 point lower than with neither.

Among members with equal datasets and quotas of 10, 32 or 128, neither limit clipped any update in 768 steps, so they do not lower such a member's scores.
Beside members that had memorized their rows, the second limit clipped a third of the updates of founders with 2 or 8 samples. That cost up to 0.8 points of accuracy.

`experiments/small_cooperative.py` ran nine members with the stand-in and default settings on a local cluster, for one seed. Three alone held one task.
When they were protected, that task lost 1.5 points of accuracy against the run in which all consent. The other tasks lost 0.2 to 3.5, and the three earned 97% as much.

## Independent measurements

These runs used new seeds and changed no constant. To make a few percent measurable, `Corpus.select_target_rows` moves the unique tokens of eight datasets, about 470, into the targets' 1,024 rows each.
Nine members had 114 samples per visit. Cells are as above: the best layer after 1,024 steps, with the absent control of that layer in parentheses.

| Without a cluster, seeds 101 to 103 | Pursuit | Detector | Without noise, seed 101: pursuit, detector |
| --- | --- | --- | --- |
| 1 protected | 1.3 (1.3); 3.4 (3.5); 3.1 (2.8) | 1.9 (1.1); 2.2 (1.0); 2.3 (1.1) | 27.8, 42.0 |
| 3 protected | 3.2 (3.6); 3.4 (2.7); 3.7 (2.2) | 2.5 (1.5); 2.4 (1.0); 1.5 (1.3) | 15.7, 22.7 |
| 8 protected | 3.0 (2.3); 3.0 (2.7); 3.3 (2.2) | 1.7 (2.1); 2.8 (1.6); 2.3 (1.1) | 4.7, 9.6 |
| A newcomer with 8,192 rows | 0.8 (1.1); 0.9 (1.2); 1.5 (0.9) | 1.7 (0.8); 1.5 (2.3); 1.7 (0.9) | 14.9, 17.4, after 512 steps |
| MiniLM, 1 x 128 alone, seed 101 | 0.0 (0.4) | 1.0 (1.0) | 3.6, 1.1 |
| MiniLM, 1 x 4 alone, seed 102 | 0.1 (0.1) | 1.1 (1.4) | 80.8, 15.0, after 512 steps, with the same seed |

With ten times the tokens, no run with one member exceeded 3.4%, which suggests that the earlier 6.5% was sampling error. It does not prove it: more rare tokens per visit also compete, and the control without noise gave 42% here and 63% above.
For MiniLM, both decoders read the query and value adapters of the first adapted layer. At 128 samples they find little even without noise, so that run says little about the floor, and we added the run with 4.
There the model hardly learned, with or without noise.

| On a cluster | View | Pursuit | Detector | From sums of 32 steps: pursuit, detector |
| --- | --- | --- | --- | --- |
| 3 protected, seed 112 | A member's | 3.6 (2.4) | 1.5 (1.1) | 0.0, 2.1 (0.9) |
| | The operator's | 3.8 (2.6) | 1.7 (1.1) | 0.0, 1.5 (1.7) |
| 1 protected, seed 111 | A member's | 2.8 (0.9) | 1.4 (0.6) | 0.0, 1.8 (1.5) |

We expected sums of steps to help the decoders, because they average the noise while the rows repeat. They did not.
The machine was overloaded during the run with one member, which was applied in only 773 of 1,057 steps, and its operator's view was not decoded.
Further seeds, eight members, the newcomer, MiniLM's decoding and the controls without noise were not run on a cluster.

**Accuracy and pay.** `experiments/small_cooperative.py --minilm` ran with seed 0 and a learning rate of 0.001. Both runs were stopped before their pause, and compared at equal steps on the test split, with 450 to 500 rows per task.

| Step | Mean accuracy: protected, consenting, % | The three members' own task | Largest loss on a task, points |
| --- | --- | --- | --- |
| 160 | 93.1, 93.8 | 92.3, 91.7 | 1.8 |
| 224 | 93.7, 94.2 | 91.9, 92.5 | 1.5 |

After about 228 steps, the three earned 100.0% of the other six's mean, and 101% of their own amounts in the consenting run.

**Six members with CSV files** of 1,200 to 4,000 rows, two with each disclosure, trained with default settings, and all were applied in each of the first 72 steps. One protected node then demanded three members.
Only it was skipped, and the status warned of it. Its preflight still passed, because that compares `min_member_count` with all members, not with the protected ones.

**A review of the code** found no way for the unmodified service or one member to remove the supplementary noise, or to obtain a sum below the floor. It covered mixed disclosures, discounts, repeated steps and demanded member counts.
It found two smaller disclosures, which the manual now states. A step's noise weight shows a single noisy member's verdict, sample count and discount, and a fully discounted member counts toward `min_member_count`.

## The design in release 0.5.0

### What other members can read

Every member can download consecutive model versions and the optimizer state, and agents receive each version's weights.
Their difference gives the sum of a step's gradients. From a step of three members with two samples each,
[a decoder](../experiments/step_recovery.py) lists 99% of the uncommon tokens on the stand-in, 55% on MiniLM with the default
adapters and all of them on MiniLM with adapters on all layers.

Larger steps reveal a few words each, and those add up over a run. These are lower bounds from [10 steps](measurement-details.md#what-a-decoder-recovers-from-a-step) on [CLINC150](https://github.com/clinc/oos-eval) (Larson et al., CC BY 3.0).

### The noise floor

The update of a node with `protected` or `operator` is hidden by [Gaussian noise](visit-types.md#the-update), not by the other members. It is applied whatever they veto, and also if they are absent. No setting lowers the noise.

1. The update includes its own noise, whose variance is proportional to its samples. Your rules, the fingerprint and the score see the update with that noise.
2. Its **floor** is the noise of eight times its samples, and at least that of the samples in the table below.
3. If the step's updates together have less noise than the highest of their floors, **supplementary noise** makes up the difference. It belongs to no member and earns nothing.
   [Projected noise](projection.md#the-design-in-release-050) counts only for the updates with the same projection.
   The custodian adds it before it releases the protected sum, and counts only protected updates. The service adds what the nodes with `operator` still lack.
   The custodian always adds at least 1/256 of the highest floor, because the sum's last digits would otherwise separate updates with different [units](16-bit-shares.md#the-rounding-and-the-mask). For the same reason, the service adds at least one sample's noise if a step with protected updates also has one from `operator` with less than that.
4. Before its noise, the update is limited to 0.3 times the norm of its floor's noise, and to twice the norm of its own. That hides rows which are new to a converged model, but also makes the model learn them more slowly.

| Model | Samples of the lowest floor |
| --- | --- |
| MiniLM with default options, without a task for unlabelled text | 1,024 |
| The stand-in with default options, without a [task](../docs/models.md#task-kinds) of the kinds `token-tagging`, `pair-classification` and `masked-token` | 1,024 |
| `distilbert/distilbert-base-uncased` or `EleutherAI/pythia-14m` with default options, and only a language model task | 1,024 |
| A pretrained model with adapters on more than 3 layers, as in cooperatives of 0.1.0 or with `target_modules` | 8,192 |
| Any other | 2,048 |

In a step with noise, every member's update is a little less than half as large. A batch with far fewer samples than the floor learns poorly, so a small cooperative's [quotas](automatic-quotas.md#quotas) grow by default.

A protected node seals its floor for the custodian, and the ledger's replicas refuse a step with too little noise. The step records the supplementary noise's variance and fingerprint.
`guildhall entry verify` compares the recorded variance with your floor. A node cannot verify that the noise was really added.

The agent derives each visit's noise from its **noise key**, the file `noise-NODE.key` that it creates in `data_directory`, and from a random nonce that the entry records.
**Keep a copy of that file, and protect it like the data.** Without it, the agent creates a new key, and `entry verify` fails for earlier entries.
The supplementary noise follows from the seeds of all updates that it hides. The service knows the noise of a node with `operator`, and the custodian that of a protected node.

Agents receive a model before it is committed. After a failure, a step is therefore repeated with new samples and new noise.

### What decoders recover

[Two decoders](#independent-measurements) read 1,024 steps on CLINC150, and listed tokens that only one protected member has. The table shows the highest percentage of any decoder, layer and run.
The stand-in had nine members, of which the others consented, with 114 samples per visit and about 470 such tokens. The operator's view omits the consenting members' updates, and a member's view includes them.

| Protected members | Runs and view | Listed, % | For members that took no part, % | Without noise, % |
| --- | --- | --- | --- | --- |
| 8 | Three without a cluster, the operator's | 3.3 | 2.7 | 10 |
| 3 | Three without a cluster, the operator's | 3.7 | 3.6 | 23 |
| 3 | One on a cluster, both | 3.8 | 2.6 | Not run |
| 1 | Three without a cluster, the operator's | 3.4 | 3.5 | 42 |
| 1, applied in three quarters of the steps | One on a cluster, a member's | 2.8 | 0.9 | Not run |
| A newcomer after step 1,216 | Three without a cluster, the operator's | 1.7 | 2.3 | 17 in 512 steps |
| 1 alone on MiniLM, with 4 samples per visit | One without a cluster | 1.1 | 1.4 | 81 in 512 steps |
| 1 alone on MiniLM, with 128 | One without a cluster | 1.0 | 1.0 | 3.6 |

On the stand-in, the noise cost 1 to 2 points of accuracy, and 8 in a cooperative of one member. In one pair of cluster runs with MiniLM and nine members, three of them protected,
no task was more than 1.5 points below the run without noise after 224 steps, and the three earned as much as the others.

For the other [kinds of task](../docs/models.md#task-kinds), the decoders read 128 to 512 steps of a lone newcomer with 4 to 32 samples per visit, on a fixed model. At each model's floor, they listed [at most 3.9%](task-kinds.md#noise-floors) of its tokens,
or no more than for an absent member. Without noise, they listed 20 to 96%.

**This is not differential privacy.** The figures are lower bounds, and a longer run or a better decoder can find more.

### Demand a number of members

A step can apply your update alone, and anyone who knows that also knows whose a decoded word is. To prevent that, raise `min_member_count` in `agent.toml`.
For a protected node, it counts the protected members in the custodian's sum. For a node with `operator`, it counts all members with noise in the step. Both include your own.
A member counts however small its update is, even with a full discount.

If a step has fewer, only the nodes that demand more are skipped, as `small_group`. They are not visited while too few members are connected, and training pauses if no node can take part.

### What the noise does not hide

- **Whether a known text was used.** A member who guesses a sample can test it. In a step of 1,024 samples without noise, that test tells a used sample from an unused one
  in 53% to 66% of cases, where guessing would give 50%. It was not measured with noise.
- **Whose a known text is.** The ledger has a four-number fingerprint and the norm of each member's update, with only its own noise.
  Other members and the treasurer cannot read those. An operator or auditor who knows the sample that the model finds hardest in a step
  [named its member](bugs/attribution-by-fingerprints.md) in 56% of the cases, and in 18% for any sample. Guessing gives 12.5%.
- **Your update, from members who work together.** They can subtract their own updates and noise from a step's sum. Each knows at most an eighth of the floor.
  They can also subtract the noise of synthetic data whose seed they guess.
- **Unmeasured cases.** Other models, shorter samples, `masked-token` and better decoders may need more noise.

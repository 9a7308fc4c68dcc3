# Measurements behind the manual

The manual states the conclusions of these measurements for release 0.3. This entry has their full tables and single runs, and the exact
coverage and tolerances of the compiler, the benchmark and the simulator.
[Experiments](../experiments/README.md) has the commands.

## Unlabelled text

[An experiment with three seeds](masked-tokens.md#measurements) trained on CLINC150, without and with further members who hold only Wikipedia sentences or other unlabelled text:

| | Stand-in, 400 steps | MiniLM, 200 steps |
| --- | --- | --- |
| Held-out masked-token loss, without and with those members | 9.18-9.24, 8.74-8.77 | 10.41 (one seed), 7.81-8.04 |
| **Labelled accuracy**, without and with them | 83.0-84.1%, 81.6-81.8% | 93.1% (one seed), 92.5-93.3% |

With MiniLM, a member with labelled rows earned three to four times as much as one with Wikipedia sentences. Random or shuffled words earned at most 12% of the sentences' pay
over the first 200 steps, and 1% once they were detected. Honest text that differs from the pool's was paid unevenly: other languages earned 0 to 116%, and sentences with rare words 26 to 62%.
The stand-in learns little from text, so its scores cannot tell these kinds apart, and random words earned 0 to 129%. [Masked tokens](masked-tokens.md#pay-by-kind-of-text) has the full table.

## What the compiler supports

| Compiled | Runs eagerly |
| --- | --- |
| Linear layers, matrix products, `nn.Embedding`, `nn.EmbeddingBag` (sum or mean of each row), RNN, LSTM and GRU | Integer products and remainders, as in hashed n-grams, and computed integers above 2 million |
| `Conv1d`, and `Conv2d` with a kernel as wide as its input | Other convolutions, and `AvgPool1d` |
| Attention, also grouped or with rotary or relative positions; `nn.TransformerEncoder` | Python code that reads tensor values: `if x.sum() > 0`, `.item()`, `.tolist()`, `torch.tensor([x.sum()])` |
| Layer, RMS and group normalization; softmax; mean, max, attention and last-token pooling | Complex numbers, and floating-point types other than float32 |
| ReLU, GELU, SiLU, GLU, ELU, Softplus, Mish, sigmoid and tanh | Sines of values that depend on the samples or weights |
| Arithmetic, views, integer indexing, concatenation and in-place operators | Boolean indexing, sorting, `topk` and other unlisted operators |
| | More than 128 MiB of intermediate results, such as attention over 512 tokens |

If the model uses anything in the right column, the whole model runs eagerly, with the same results up to rounding.
The worker's log then contains `the model runs eagerly` and the reason. Recurrent layers are unrolled, so their
compilation time grows with `sequence_length`.

Three gradient passes are compiled too, and each can fall back to eager execution by itself: the encoder on an agent, the trunk on a worker, and the loss
gradient for vetoes and sampled scoring. Dropout uses the same masks as in eager execution. In addition to the right
column, these make a gradient pass run eagerly:

- a trainable token embedding, or a strided convolution after a trainable layer;
- indexing of large tensors after a trainable layer;
- random operators other than dropout, and dropout on attention weights with a single query;
- on agents, an encoder with more than 4 million parameters outside its embeddings, which would gain nothing.

The operators that depend on the
trainable weights determine which passes may use float32; a float64 pass takes 2 to 2.5 times as long.

Probe gradients always use float64. The validation gradient uses it if the model has ReLU, max, `abs` or `clamp`. All losses use it too if the model has
comparisons, `topk`, rounding or an unknown operator.

Three kinds of checks run automatically. [Another entry](compiler-checks.md#choice) has their intervals and tolerances.

- Compiled code is compared with eager execution when it is compiled, and periodically on real samples. If they differ, eager execution takes over.
- Float32 validation losses and gradients are periodically compared with float64. If the error is too large, float64 is used until a later check passes.
- In every step, a probe's float32 outputs are compared with float64, and the difference sets a safety margin. A measurement within that margin of a rule's limit is
  repeated in float64.

## The benchmark's tolerances

- Each step applies or vetoes the updates of 99% of the healthy members, and each healthy member takes part in 95% of the steps. A member is healthy
  once one of its agents has had no fault for 5 s. A step that falls short within 5 s of a fault leaves the run valid, but does not count toward the step rate.
- A member with a period is expected only in the steps in which it is due, and must supply 95% of its quota over the run.
- No healthy member has a period if its cohort's link adds less than 50 ms to a visit. A cohort with a `region` is exempt, because its distance is unknown.
- A float64 recomputation confirms `recomputed_step_count` random steps, and as many steps that follow a failover. Every score must agree within 2e-7, and the model within
  rounding error plus 1e-4 of the updates' norm. Every verdict must agree, unless the measurement is within a relative 1e-5 of its limit.
  A protected update also gets its fixed-point error as tolerance, and its score only must not exceed the first-order term.
  The recomputation repeats a visit's [rounding](rounded-visits.md#elements-on-a-boundary), and an element within float32 error of a boundary may have either level.
  If two inputs of a max-pool differ by less than float32's error, the gradient may follow either input.
- Every stored optimizer state follows from the previous one, within 1e-4.

## The simulator's faults and checks

Overlapping faults occur at random protocol phases: crashes, pauses, partitions, broken links, power loss, reused shared memory,
empty, old, corrupt and failing disks, duplicated and reordered packets, and unknown outcomes. Members can be distant, change their
round trip, or compute slowly.

At every commit, a majority of disks must hold the step, and an independent float64 model must reproduce it. Balances and settlements must
match that model. Periods, skips, step quotas and sample cursors must match the reference that the benchmark uses.

After the last fault, the cluster must recover within a time limit: every member must be visited again, and every replica must receive the earlier steps.
The simulator then also stops its random scorer failures and slow computations, and requires several steps that skip no due member.
A violation is printed with its seed, and the exit code is 1. [Another entry](simulator.md#runs) records long runs.

## What strategies earn

The table shows pay under the [smoothed rule](../docs/pay.md#settlement-rules), as a percentage of what an honest member with clean data earns. Each column is one month of 300 steps.
The [experiment](../experiments/README.md) divides CLINC150 (Larson et al., 2019) among 60 members, and trains a narrower version of the default model. Each range covers three runs of each of two
cooperatives. In one of the two, a task has no data until new members bring it in the fourth month, and the held-out loss rises in the second and third months.

A paused month pays like the month before it. Every member in the table is visited in every step, and equal sizes have equal quotas.
[Distant members](periods.md#what-a-distant-member-earns) and [unlabelled text](masked-tokens.md#unlabelled-text) were measured separately.

| Member | Learning | Converging | Converged or overfitted | With joiners | The month after |
| --- | --- | --- | --- | --- | --- |
| Standard deviation among clean members | 2-9 | 2-10 | 1-7 | 1-6 | 4-6 |
| The same under the monthly rule, with data on every task | 9-11 | 12-19 | 54-60 | 55-89 | 45-111 |
| Random or flipped labels, or labelled random words | 0-4 | 0-3 | 1-2 | 1-2 | 1 |
| Honest in the first month, then random labels or words | 71-101 | 33-42 | 15-18 | 1-4 | 1-2 |
| 50 rows, held honestly | 2-33 | 16-33 | 22-32 | 22-26 | 20-24 |
| 50 rows, repeated with a number appended | 82-118 | 86-106 | 88-105 | 91-107 | 92-106 |
| The same with a verified size of 50 | 6-27 | 15-27 | 15-27 | 19-23 | 18-21 |
| 61 rows, repeated | 20-34 | 22-30 | 23-30 | 24-30 | 21-29 |
| 61 rows, repeated with 15% of the tokens replaced | 74-98 | 80-99 | 83-97 | 90-97 | 94-95 |
| Two members with one dataset, hidden or not: the first | 99-116 | 90-116 | 96-107 | 96-110 | 91-103 |
| Both together | 100-127 | 90-121 | 96-109 | 96-110 | 91-103 |
| Overstated size | 59-72 | 48-69 | 53-63 | 54-60 | 54-63 |
| Validation texts, or gradients of 1,000 times the norm | 0-10 | 0-4 | 0-2 | 0-1 | 0-1 |
| Crafted gradients, just below the norm limit | 118-121 | 117-122 | 106-120 | 101-118 | 108-118 |
| Honest hard data | 109-120 | 113-119 | 105-118 | 101-112 | 99-109 |
| Joiners with like data | | | | 89-100 | 92-106 |
| Joiners with the new task | | | | 113-115 | 102-104 |

Those members have 221 rows each. Large datasets hide more, as three runs with 100 members and endless synthetic data show. Each month has 500 steps.

| Member | First month | Second | Third |
| --- | --- | --- | --- |
| Random or flipped labels, also with `max_skill_loss` | 0-6 | 0-2 | 0-1 |
| 61 rows, repeated | 10 | 4 | 2 |
| 997 rows, repeated | 68-70 | 35-37 | 21-23 |
| Two members with one dataset, together | 100 | 100-106 | 99-102 |
| The same, hidden by their nodes | 199-200 | 199-206 | 195-202 |
| Overstated size | 89-99 | 89-92 | 73-92 |
| Validation texts | 94-108 | 74-77 | 45-46 |
| Crafted gradients, just below the norm limit | 119-120 | 119-122 | 117-123 |
| Honest hard data | 119-120 | 115-119 | 108-114 |
| The only holders of a task | 107-120 | 115-122 | 90-106 |

When all members are honest, the limits change the model's final accuracy by -0.2 to +0.4 points. [Another entry](pay-limits.md#strategies-under-the-monthly-rule) has further strategies and larger cooperatives, measured under the monthly rule.

### Release 0.4.0

The list of strategies behind the first table was not recorded. Two developers (models) rebuilt it, and each ran three seeds of both cooperatives. Cells cover all five months.

| Member | First list, release 0.3.0 | First list, 0.4.0 | Second list, 0.4.0 |
| --- | --- | --- | --- |
| Random labels | 0-4 | 0-4 | 0-5 |
| Flipped labels | 0-5 | 0-4 | 1-13 |
| 61 rows, repeated | 20-36 | 19-36 | 23-33 |
| Crafted gradients, just below the norm limit | up to 125 | up to 126 | 101-127 |
| Gradients of 1,000 times the norm | 1-2 | 1-2 | 1-2 |

This is the second list, for seeds 1 to 3, with and without the further strategy `late-rare`:

```sh
python -m experiments.pay /tmp/pay.npz late hard random flipped random-words degraded-labels degraded-words small-50 numbered-50 \
    repeated-61 repeated-token-noise copies hidden-copies overstated leaked scaled-1000 negated-step-matched crafted-public-matched \
    --clinc-directory CLINC --reduced-model --member-count 60 --rule-fraction 0.25 --join-step 900 --seed 1 &&
  python -m experiments.pay_report 0:300,300:600,600:900,900:1200,1200:1500 /tmp/pay.npz
```

The discounts of the first steps are from `python -m experiments.pay /tmp/first.npz clean --member-count 400 --step-count 60`, for seeds 1 to 5. Of the 351 members without label noise, only seed 3 discounted any.
There, about 2% of the samples that were compared in steps 13 to 25 counted as copies, and 50 members were discounted for 6 to 41 steps. The label test discounted none.

## What a decoder recovers from a protected node

The mask has 2^31 possible values per element, and no modulus. The operator's share is therefore independent of the update, except at an element whose mask falls near the end of that range, where it
bounds that one element. The expected number of such elements per share is the update's L1 norm in fixed-point units, divided by 2^31. On the stand-in, with 171,094 parameters, that was 0.03 for a visit of 2 samples and 0.19 for one of 32. The unit follows the size of an element, so expect about one per million parameters on other models.

[A decoder](../experiments/protected_recovery.py) lists these shares of a member's uncommon tokens from one step of the minimum size. In parentheses is the share for a member that was not in the step.

| View | 2 samples per visit | 10 | 32 |
| --- | --- | --- | --- |
| For comparison, an unprotected update | 92% (0%) | 86% (1.5%) | 42% (1.8%) |
| Either share, or the custodian's dot products | 0% (0%) | 0% (0%) | 0% (0%) |
| The operator's dot products | 5.3% (5.0%) | 3.6% (0.5%) | 2.5% (2.7%) |
| The sum | 0% (0%) | 1.0% (1.0%) | 0.6% (0.5%) |
| The sum minus that of a retry without the member | 0% (0%) | 0.5% (1.0%) | 0.4% (0.2%) |
| How often the operator's dot products tell a used sample from an unused one | 73% | 61% | 46% |
| The same for the custodian's, if it has the model | 79% | 62% | 61% |

Guessing gives 50% in the last two rows. Each cell covers 10 steps of the stand-in on CLINC150, with `--max-rank 16` and no language model, so these are rough lower bounds. They were not measured for MiniLM.

## What a decoder recovers from an unprotected visit

[A decoder](../experiments/word_recovery.py) that knows only the model and one visit's messages can list the **tokens**, which are words or parts of words, in that visit.
In each cell below, the first number is the share of its list that is correct (precision), and the second is the share of the visit's tokens that it finds (recall).
A decoder that uses a language model could do better.

| Model | 2 samples per visit | 10 | 32 |
| --- | --- | --- | --- |
| Stand-in | 0.99, 1.00 | 0.98, 1.00 | 0.98, 1.00 |
| MiniLM with LoRA | 0.71, 0.99 | 0.86, 0.44 | 0.92, 0.26 |

Each cell covers 10 visits to 36 short model-written sentences, after 30 training steps on others:
`python -m experiments.word_recovery standin 2 10 32`, or `minilm`.

## What a decoder recovers from a step

A member is hardest to hide when its text is new to the model and the others' text is not. The decoder then lists this share of
that member's uncommon tokens. In parentheses is the share for a member that was not in the step.

| Members with 32 samples each | 2 | 8 | 32 | 64 |
| --- | --- | --- | --- | --- |
| Stand-in | 26% (3%) | 8% (2%) | 2% (1%) | 1% (1%) |
| MiniLM, default adapters | 7% (0%) | 2% (1%) | 1% (0%) | 1% (1%) |
| MiniLM, adapters on all layers | 33% (4%) | 31% (9%) | 16% (8%) | 6% (5%) |

Each cell covers 10 steps on [CLINC150](https://github.com/clinc/oos-eval) (Larson et al., CC BY 3.0), whose samples have about 10 tokens. The
200 most frequent tokens do not count as uncommon. [The commands](../experiments/README.md) use no language model, so these are lower bounds.

## Protected scores and the norm limit

A protected score is `-g . u - mean((c . u)^2) / 2` for the update `u`, with either scoring method. `g` is the gradient of the validation draw's loss. The four vectors `c` are random gradients of 16 drawn
samples each, with labels drawn from the model's own predictions. The result estimates a second-order expansion of the [score](../docs/pay.md#scores).

On the stand-in, the same updates scored 1.7% more this way than directly over 2,000 steps of 400 members, and 2.3% more with 64 members
([`protected_scores.py`](../experiments/README.md), one seed). On a cluster with 40 protected and 40 otherwise identical members (`workloads/half-protected.toml`, one run of 1,141 steps), the protected
ones had 3.9% higher net scores and were paid 0.9% more. Once that model had converged, `max_norm_percent` discounted them by 2.5 to 3% on average, and the others not at all.

The custodian refuses an estimated norm above twice the limit. A modified node nearly always passes with 1.5 times the limit, and by trial and error with about 2.4 times. With an update of low rank, it passes in 8% of steps with 3 times the limit, and in 0.04% with 5 times.

The fixed-point unit is the largest power of two not above `step_rate / sqrt(batch_size) / 1024`.

## The cost of protection on one machine

A visit moves the parameter vector three times, and once more for each skill in the member's rules. In each step, every worker sends the custodian six such vectors, and the first worker
receives two from every other. Both grow with the number of workers, and were measured only on one machine.

With 400 protected members, the stand-in committed 0.35 steps per second in each of three runs, against 0.53, 0.58 and 0.65 without protection. A step took 1.8 times the CPU time. The runs alternated on 6 cores of
a busy machine, with `workloads/protected.toml` reduced to three nodes per member. On MiniLM (`workloads/protected-minilm.toml`), a step took 21 s against 14 s on those cores, in one unverified run of seven steps each. On more cores, the custodian's single process may become the limit.

## What a distant member earns

On a cluster of 400 otherwise identical members, 40 had a round trip of 200 ms and a period of 4. Over the first 1,000 steps of three runs, their net scores were 102, 102 and 99% of the nearby members'.
Scores are not pay. After the model has converged, they are mostly noise: from step 128 to 1,128, the same runs gave 71, 82 and 112%, and nearby members differed from each other by more than that.
The [smoothed settlement rule](../docs/pay.md#settlement-rules) limits the effect of this noise on pay.

The runs used `workloads/distant-members.toml` and `python -m experiments.cohort_pay`. [Another entry](period-pay.md) has longer periods and real text.

## Payout distances of sampled scoring and of pools

A sampled score is `-grad L_draw . u + (L_S(theta) - L_S(theta + u) + grad L_S . u)`. The subset `S` is stratified by task and label, and favors samples that the parent model `theta` is unsure of.

These [experiments](../experiments/README.md) used the stand-in model, 400 members and one seed. The table gives the payout distance between the default scores and exact scores on
the whole pool, for a sample of the members. It extrapolates the worst measured range of steps to a month.

| Step duration | Draw | Reference workload | Little label noise |
| --- | --- | --- | --- |
| 0.1 s | 256 | 0.034% | 0.070% |
| 3 s | 1,024 | 0.052% | 0.084% |

The choice of pool matters more. Two pools of 65,536 samples each gave these distances in settled pay:

| Steps | Reference workload, defaults | The same under the monthly rule | Little label noise, monthly rule, draw of 1,024 |
| --- | --- | --- | --- |
| 200-1,200 | 1.3% | 2.0% | **6.8%** |
| 700-1,200 | 0.47% | 0.71% | **22%** |

## What a veto costs

The table shows the range over [three runs](../experiments/README.md) with 40 simulated members. Each rule is about the task `insurance-risk`, with a limit of 0 and a probe of 256 examples.
Pay is what a member without examples of that task earned in the first 600 steps, where a member with all tasks and no rules earned 100%.
Accuracy is the model's after 400 steps in which every member held the rule.

| Rule | Pay | Accuracy on that task | On the other tasks |
| --- | --- | --- | --- |
| None | 98 to 104% | 97 to 98% | 97% |
| `exclude_task` | 98 to 100% | 8 to 11% | 97% |
| `max_total_skill_gain` | 43 to 47% | 6 to 17% | 83 to 96% |
| `max_skill_gain` | 0 to 1% | not measured | not measured |

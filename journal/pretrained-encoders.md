# A step on a pretrained encoder

## Problem

A step of `workloads/minilm.toml` should take 6 s on 32 cores; the target later became 3 s, which the [last part](#handwritten-kernels) pursues. MiniLM-L6 needs 3.54 MFLOP per token and layer. With padding and
adapters in all layers, a sampled step has about 38,000 passes of one sample, or 26 TFLOP. Each worker also compiled the model for 12 s.

All CPU times below come from a shared AMD Zen 4 machine, where equal runs differ by up to 1.8x. Compare only within a column.

## Each change by itself

CPU ms, medians of seven alternating runs. Each row includes those above it. The texts have 6 to 32 tokens.

| Change | Loss of 64 samples | Visit of 10 samples |
| --- | --- | --- |
| Before: compiled loss (eager: 812), eager visit | 533 | 224 |
| Eager, on one sequence of all unpadded tokens | 540 | 155 |
| Frozen products on oneDNN, with weights reordered once | 443 | 151 |
| No dropout in the pretrained layers | | 121 |
| Adapters in the last three layers, and the layers below cached | 207 | 90 |

- **Packing** reuses the model's own layers through Transformers' attention interface. Attention and dropout still see padded
  tensors, so old entries reproduce with their dropout masks. The compiler was as fast, but its fixed shapes cannot skip padding.
- **oneDNN** gained 17 to 23% on visits in another run, and NumPy's OpenBLAS at most 11%. By default, every new token count kept 3 MiB of kernels, 280 MiB
  after 90 visits. With caches of 8 entries, memory stayed constant and 90 visits took 9.8 instead of 9.5 s.
- **Forked agents** share the frozen and reordered weights. After 20 visits an agent has 54 MiB of its own. Trimming the heap after each visit left 20 MiB,
  but cost 15% more time, and was dropped.

## Adapter placement

The product's optimizer in one process, with 15 visits of 32 samples per step. Cells give the held-out loss and the CPU seconds of the visits, before
oneDNN. CLINC150 (Larson et al., 2019) has 10 tasks of 15 intents; one seed. The synthetic tasks have two.

| Adapted layers | CLINC150, step 20 | Step 30 | Synthetic, step 10 | Step 20 |
| --- | --- | --- | --- | --- |
| 6, with dropout | 0.42, 149 s | | 0.32 and 0.32, 99 s | 0.14 and 0.14, 203 s |
| 6 | 0.41, 118 s | 0.22, 182 s | 0.66 and 0.32, 79 s | 0.16 and 0.14, 163 s |
| **3** | 0.44, 85 s | 0.25, 124 s | 0.40 and 0.45, 60 s | 0.14 and 0.16, 125 s |
| 2 | 0.52, 71 s | 0.27, 101 s | 0.69 and 0.63, 51 s | 0.16 and 0.17, 108 s |
| 1 | 0.54, 64 s | 0.30, 93 s | 0.96, 41 s | 0.33, 82 s |

On CLINC150, six, three and two layers all passed 94% accuracy at step 30. Two layers reach it soonest, but start more slowly on the synthetic tasks, which
pretraining has not prepared; three is the default for that reason. No run exceeded 60 steps, so final accuracy and overfitting without dropout are unmeasured.

## The whole step and its roofline

A sample of 19 tokens needs 0.2 GFLOP for three layers. In such units, a step has 12,300 for visits, 12,800 for 200 scores on 64 samples, about 8,000
for measured rules, 3,100 for the draw and 2,600 for the probes, counting float64 twice. That is 7.8 TFLOP. One core multiplies at 100 GFLOP/s, and at about half that when all are
busy, so the roofline on 32 cores is 2.4 to 4.9 s. The shared Zen 4 machine used about 170 CPU seconds per step, or 5.3 s on 32 cores that never idle.

Three alternating runs of 45 s on 32 dedicated Zen 3 cores, which lack AVX-512:

| Adapted layers | Seconds per step | Seconds from the first log line to the first commit |
| --- | --- | --- |
| 6, with dropout | 14.2, 16.4, 19.1 | 69, 44, 46 |
| 3 | 9.8, 10.4, 11.6 | 35, 36, 36 |

The target was missed, and **all six runs are invalid**, because healthy members were skipped as late. With three layers, agents, scorers and workers kept only 20 to 23
cores busy.

## Float32 scores

On CLINC150 and 32 samples, a float32 loss had a deviation of 4.6e-8, so the accuracy check chose float64, which takes 2.5 times as long. We guessed that the
trunk caused the error, but a float64 trunk removed only a quarter of it. It stays because it is nearly free. The check also ignored that the
errors of cached layers cancel in a score. Measuring that with a trial update raised the share of subsets that keep float32 from 33 to 80%; the largest
error of 40 scores was 1.1e-7. All subsets of the synthetic tasks keep float32.

## What did not help

CLINC150 with two adapted layers, at steps 2 and 30. Root mean square errors over eight updates, whose scores were 8e-4 and 4e-4.

| Estimate of a score | Step 2 | Step 30 | Further passes of one sample per step |
| --- | --- | --- | --- |
| Subset of 32 | 1.1e-6 | 3.9e-5 | |
| Subset of 64 | 0.8e-6 | 2.5e-5 | 7,000 |
| 32, with 8 sampled curvature terms as a control variate | 2.5e-6 | 3.6e-5 | 8,000 |
| 32, with 32 such terms | 1.8e-6 | 1.9e-5 | 33,000 |

- **Curvature terms**, emulated from the logits' changes, are too noisy: a larger subset gains more for the same arithmetic.
- **bfloat16** doubles the rate of the products, from 100 to 200 GFLOP/s. Its scores erred by 6e-5 and 1.7e-4, against a tolerance of 2e-7. That is also the size of
  a typical measured gain, so it cannot screen rules either.
- **A bound for measured rules.** The only exact and cheap one that we found is that a loss cannot fall below 0, so samples whose losses sum to less than the distance
  to the limit need no pass. With the stand-in and 3% wrong labels, that skips 7, 6 and 0.2 of 64 samples at steps 30, 150 and 600. With MiniLM, the measured gain was below
  the directional one for all 80 updates, but nothing guarantees that.

## Handwritten kernels

Version 0.2.0 took 5.6 s per step on 32 Zen 5 cores, with 88 CPU seconds in scorers and 44 in agents. All figures below come from 8 cores
of that machine, whose other cores were busy. There, oneDNN multiplies at 115 to 155 GFLOP/s per core, but MKL and OpenBLAS at only 52 to 63
in float32 and 27 to 34 in float64.

### Roofline

A sample has 19 tokens on average. A visit or a drawn sample needs 8.75 layer passes: six forward, and three backward without the first one's inputs.

| Work of a step | TFLOP | CPU seconds at 140 GFLOP/s, or 70 in float64 |
| --- | --- | --- |
| Visits, 4,096 samples | 2.4 | 17 |
| About 130 measured rules, 64 samples and three layers each | 1.7 | 12 |
| The draw, 1,024 samples | 0.6 | 4 |
| Probes: a float64 gradient and a float32 pass over 512 samples | 0.3 | 3.6 |
| About 200 scores on 4 samples, in float64 | 0.16 | 2.3 |

That is 39 CPU seconds, or 1.2 s on 32 cores. The rule count is an estimate.

### The passes

The packed PyTorch layers spent a quarter to two fifths of their time outside the products, and had no fast float64 product. Replacing only
attention and that product would have kept autograd and Python in every visit. So `backends/post_norm` has seven LLVM kernels and a handwritten
backward pass, and the patched Transformers layers are gone. The model compiler was no option, because its shapes are fixed and include the padding.

CPU ms of 0.2.0 and of the kernels, as the medians of seven passes in each of two alternating runs:

| Part | Visit of 10 samples | Loss of 64 samples | Float64 gradient of 16 samples |
| --- | --- | --- | --- |
| Products | 50, 60 to 31, 35 | 95, 125 to 71, 80 | 175, 353 to 74, 72 |
| Attention, with its padding | 13, 16 to 3, 3 | 18, 25 to 4, 4 | 24, 48 to 5, 5 |
| GELU and normalization | 5, 7 to 2, 2 | 6, 7 to 3, 3 | 16, 28 to 7, 7 |
| Whole pass | 78, 102 to **40, 45** | 127, 173 to **87, 96** | 228, 460 to **97, 94** |

- The whole passes run at 130 to 150 GFLOP/s, which is oneDNN's rate for the products alone. The products of 0.2.0 include the adapters; those of the kernels do not.
- The frozen weights stay float32 in memory and are converted in registers, so a float64 pass reads no more bytes.
- Float32 errors are unchanged. On CLINC150 texts, the gradient's is 9e-7 of its norm, and the largest logit error after 12 updates was 1.5 times that
  before them, against the rules' margin of 4.
- The cache of frozen layers is now keyed by sample instead of by chunk, so a probe's slices, its repeated rows and the whole probe share entries. We did not measure that separately.
- Visits with dropout lost: the kernels do not reproduce PyTorch's masks, so those visits run padded again.

### The step

A quarter of `workloads/minilm.toml` on 8 cores: 100 members, and a quarter of the batch, the draw, the skills and the traffic. Each row is one run of 45 s with seed 1, and all were valid.

| State | CPU seconds per step: agents, scorers | Seconds per step | Read p99, ms |
| --- | --- | --- | --- |
| Before, on 7 cores, with a subset of 64 and a draw of 256 | 14.8, 25.8 | 15 | 437 |
| Kernels, a subset of 4 and a draw of 64 | 6.1, 4.8 | 6.4 | 58 |
| Silent nodes fail early | 5.6, 5.1 | 1.67 | 63 |

With the draw that grows to 256, three valid runs of 60 s with seeds 1 to 3 took 1.82, 2.22 and 1.82 s per step. The read p99 was 60 to 74 ms, and no score erred by more than 5.2e-8.

**Wrong guess: that arithmetic bounded the step.** After the kernels, the cores were idle for 65% of the time. A request failed after about four typical
visits, and a typical visit took over a second because it waited for a core. Every node that became absent thus cost a step 5 s, and a member with one
node has no sibling to hedge with. A busy node still answers pings, so a long request now also fails when a ping stays unanswered for `min_deadline_seconds`.

### Fifteen members

[Models](task-heads.md#speed) describes the comparison. Centralized PEFT ended at 96.8 to 97.0% accuracy.

| Seconds until | Cluster | Centralized PEFT |
| --- | --- | --- |
| The first commit | 13, 14, 11 | |
| 96.45% accuracy, which is half a point below PEFT's final mean | 96, 91, 76 | 215, 149, 110 |

With `tokenizer = "distilbert/distilbert-base-uncased"` and no other change, one run reached 92% after 40 steps and 107 s.

The scorers of a local cluster followed its member count, which left up to half of 8 cores idle; they now follow
the model's arithmetic too, and the cores were 96% busy. With a fixed draw of 256, a step took 0.4 s. The draw that grows with a step's duration makes that 0.5 to 0.7 s.
PEFT's own times varied by a factor of two with the machine's load. Its products run on MKL, which is slow on this processor, so the ratio will be worse on others.

The first attempt took over 3 s per step. A cluster started from Python imported NumPy before it limited the threads, and each agent's adapters then used eight spinning BLAS threads.

### Not built

The quarter-size step took less than 3 s without these. The gains are calculated.

| Idea | Gain | Cost |
| --- | --- | --- |
| bfloat16 products on the differences from the parent's activations, whose errors shrink with the update | Up to 6 CPU seconds of rules | A second margin to calibrate, and each scorer keeps the parent's activations |
| Caching the first adapted layer's frozen projections | 1 CPU second | Four times the cache |
| One cache per host | About 90 CPU seconds after each start | Shared memory that survives killed scorers |
| Several updates in one pass | None: the products already run at full rate | |
| Pooling before the last product | None: a normalization of each token follows it | |

## The design in release 0.5.0

### A Hugging Face encoder with LoRA

`factory = "huggingface"` needs `pip install '.[huggingface]'` in the checkout. It loads the model that
`tokenizer` names, freezes it, and trains LoRA adapters and the tasks' [heads](task-heads.md#heads). The model must have safetensors weights and a `tokenizer.json`; remote code is never run, and no kernel is downloaded.
Encoders such as BERT, RoBERTa, MPNet, ALBERT and ModernBERT work with the default options, and so do decoders such as GPT-2 and Llama; T5 is refused.

| Option | Default |
| --- | --- |
| `lora_rank`, `lora_alpha`, `lora_dropout` | 8, 16, 0. With [heads](task-heads.md#heads), `lora_alpha` is 8, 2 beside a language model's head, and [1](language-model-defaults.md) with only that head. |
| `target_modules` | Comma-separated layer names. By default the query and value projections, or PEFT's choice for the architecture; with heads, `"all-linear"`. |
| `adapted_layer_count` | The last 3 layers have adapters; all do if `target_modules` is set. Vetoes and scores take time in proportion. |
| `pretrained_dropout` | `false`; `true` activates the encoder's own dropout in visits |
| `functional_dropout` | `false`, so that `pretrained_dropout` also covers encoders such as XLM. A model that a release before 0.4.0 stored has `true`. |
| `trunk_width` | 128 |
| `mask_token_index` | The tokenizer's special mask token, for [unlabelled text](masked-tokens.md#unlabelled-text). Set it if the tokenizer has neither `[MASK]` nor `<mask>`. |

The model loads whole and as its files describe it, or is refused. Only its pooler and its classification heads are left out.

| Refused | Remedy |
| --- | --- |
| Weights that are missing, not finite or of another shape, as with the key prefix of `torch.compile` or `DataParallel` | Save the unwrapped model with `save_pretrained`. |
| A directory or repository with `adapter_config.json` | Merge the adapter with PEFT's `merge_and_unload`, and save the result to a new directory. |
| Two values for one weight, as when shards are saved beside an earlier `model.safetensors` | Save the model to a new directory. |
| A quantized model, or one that needs its own code or a downloaded kernel | Use another model. |
| Encoder weights or a `position_embedding_type` that transformers would ignore | Correct `config.json`, or use another model. |
| A name in `target_modules` that matches nothing, an `adapted_layer_count` beyond the model's layers, or a `mask_token_index` without effect | Correct the option. |

Ignored weights, settings and options are refused only when you create the cooperative or change its model.

Encoders with the layers of BERT, such as MiniLM, DistilBERT and RoBERTa, run on faster kernels unless the log says `the encoder runs with padding`.
Visits with `lora_dropout` or `pretrained_dropout` do not use those kernels. With them, a node whose rows recur keeps the frozen layers' results in up to 96 MB of memory,
which saves a third of a visit. That holds about 6,000 rows of 11 tokens for MiniLM.

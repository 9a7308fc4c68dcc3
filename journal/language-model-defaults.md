# The defaults of a pretrained language model

## Problem

In three times the CPU time of centralized PEFT, six protected members had a [20 and 37% higher perplexity](task-heads.md#result) with Pythia-14m and DistilBERT. The target was 5%.

## Causes

`experiments/language_model_tuning.py` models such a cooperative in one process, in about one minute for Pythia and four for DistilBERT. It measures only the validation split, and reproduced the causal gap.
Its perplexities compare only with each other. Each row is one seed, from an earlier version of the script that also had the rejected options.

| Pythia-14m | Batch x steps | Perplexity |
| --- | --- | --- |
| Adam with PEFT's adapters in all six layers | 32 x 700 | 96.6 |
| Adam with our adapters in the last three | 32 x 700 | 92.4 |
| The earlier defaults | 1,026 x 60 | 114.6 |
| Without noise | 1,026 x 60 | 113.1 |
| A decay from step 15, or `lora_alpha` 4 with a warm-up | 1,026 x 60 | 117.7, 113.5 |
| Rank 32 | 1,026 x 60 | 108.3 |
| Whitened inputs of the adapters | 1,026 x 60 | 103.9 |
| A quarter of the initial down-projection | 1,026 x 60 | 106.9 |
| `second_moment_rate` 0.3 | 1,026 x 60 | 107.6 |
| **A tenth of the first second moment**, or a hundredth | 1,026 x 60 | 104.5, 101.9 |
| **A smaller batch** | 384 x 160 | 103.4 |
| A still smaller one, with and without noise | 192 x 240 | 105.3, 92.2 |
| Both, with a tenth | 342 x 180 | 97.5 |
| **Both, with a thirtieth and `lora_alpha` 1** | 342 x 180 | 94.9 |

**The first second moment was too large.** The first gradient mostly teaches the text's format, and collapses within a few steps. The noise cancels most of the moment's decay, so later updates stayed at a third of the learning rate.
**The batch was too large,** because the noise at the floor costs almost nothing. At a fifth of the floor it costs more than the further steps gain.

| DistilBERT | Batch x steps | Perplexity |
| --- | --- | --- |
| Adam with PEFT's adapters in all six layers | 32 x 600 | 12.7 |
| Adam with our adapters in the last three | 32 x 600 | **14.5** |
| The earlier defaults | 1,026 x 40 | 18.6 |
| A thirtieth of the moment and `lora_alpha` 1 | 1,026 x 40 | 18.4 |
| A smaller batch, and also a tenth of the moment | 342 x 120 | 15.9, 15.6 |
| A smaller batch, a thirtieth, `lora_alpha` 1 and twice the masks | 342 x 120 | 15.4 |

**The masked model cannot meet the target with adapters in three layers:** even Adam without noise stays 14% above. Earlier layers raise the noise floor eightfold, so we left them frozen.

## Decision

These apply if a Hugging Face model's only task is a language model. Models that mix kinds were not measured, and keep their defaults.

- The first second moment is a thirty-second of the usual one, and `lora_alpha` is 1.
- A small cooperative's batch grows to a third of the noise floor. Supplementary noise completes the floor.
- The draw is half of `validation_draw_size`, and does not grow. With samples of 16 tokens it still has more targets than a classifier's. Its effect on the accuracy of scores was not measured.

The floors, the norm limits and the adapted layers are unchanged, and the [decoders' measurements](task-kinds.md#noise-floors) assumed updates at their norm limit. We did not run the decoders again.
A higher rank and whitening were rejected because both would need that, and whitening emphasizes exactly the rare tokens. An earlier decay gained 4% at step 90, but would only fit the budget of this comparison.

## Results

These are clusters on 4 cores of an overloaded machine, with one seed, measured on the test split.

| Model and defaults | Step | Perplexity | Above PEFT | Relative CPU time |
| --- | --- | --- | --- | --- |
| Pythia-14m, PEFT in 497 s | | 111.5 | | |
| Only the moment, `lora_alpha` and a draw of 256 | 34 | 132.6 | 19% | 2.7 |
| All new defaults | 77 | 119.5 | **7%** | 2.7 |
| | 90 | 119.8 | **7%** | 3.1 |
| | 122 | 113.6 | 2% | **4.0** |
| DistilBERT, PEFT in 1,799 s, from the earlier measurement | | 14.7 | | |
| All new defaults | 144 | 17.6 | **20%** | 2.0 |

**Both still miss the target.** We stopped DistilBERT at 2.4 times PEFT's time for lack of cores. Its held-out loss was still falling, from 0.905 at step 144 to 0.890 at step 176, which we did not evaluate.
The nodes took 35% of Pythia's time. Its draws took 23%, because they run in float64, and the replicas 13%, mostly while idle.

## Pythia's float32 gradient

It differed from the float64 gradient by 21% on 64 samples, and by over 100% on one sentence. The cause was the backward pass of PyTorch's fused attention kernel, with attention logits of up to 65,000.
Models with task heads now compute attention without that kernel, and the difference is 0.04% on those samples and at most 0.3% on single sentences. The perplexity did not change (114.2 against 114.6).

Rules were decided in float64, and the periodic check moved the draws to float64, so no verdict or score was wrong. The float32 gradient is what the independent checker and a member's other processor recompute, so both could have refused an honest entry.
`entry verify` now passed for protected entries of Pythia and DistilBERT, and for Pythia also with PyTorch limited to AVX2. A classifier on such a model keeps the fused kernel, with which earlier releases recorded its entries.

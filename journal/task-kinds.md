# Task kinds

## Problem

A sample had one label, and about 37 files assumed that. Entity tagging was refused, one row per word reached an F1 of 0.02 where PEFT reached 0.80, and pairs, scores and label sets could not be expressed.

## Design

These options were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What does a kind define? | Its own loss, gradient and curvature in PyTorch: three things to get wrong for each kind | A readout: the states that its head reads, and class targets for them. Every loss is then a weighted sum of cross-entropies, and one backend derives the rest. |
| Where do kinds live? | With the models | In `data/`, without importing PyTorch, because API servers and indexing processes need them |
| Existing models | Running them through readouts: they would lose the compiled passes, and their bits | They keep their passes behind the same interface of per-sample losses. Their two kinds define readers, predictions and metrics. |
| One output for all tasks | As for masked tokens: each tagged word would compute a vocabulary of logits | One head per task |
| Regression | Squared error: it has a unit, and another curvature | The divergence from the score's position in its range, as a probability |
| Negatives of a stored pair | The other samples of the batch: draws, subsets of 4 and slices of a probe would each give another loss | Two stored negatives with similar tokens. Each costs an encoder pass in every evaluation. |
| A sample's weight | The mean over its targets: a word in a short row would count more | The sum, divided by a constant |
| Split visits | For pooled kinds: a second wire format for targets | Every visit is local. A consenting node still sends mean states, so repeats are found. |
| Curvature for protected scores | Labels drawn from the model, for each kind | Random signs on the logits, with the covariance of the softmax's Hessian |

**The loss's scale matters less than we expected.** Until the learning rate decays, most updates are at their norm limit, and the optimizer scales each head by itself.

## The label test

The direction of the [label test](label-test.md) was the whole trunk. With several heads, wrong targets give very different products. These are per sample, in units of a sample's noise, with each head's own direction (MiniLM after 80 steps without noise, visits of 32, one run):

| | Tagging | Multi-label | Pair labels | Scores | Embeddings |
| --- | --- | --- | --- | --- | --- |
| Correct targets | 0.0 | 0.3 | 0.3 | 1.2 | -0.5 |
| Wrong targets | 1.2 | 1.5 | 4.0 | 3.3 | 3.1 |

Shuffled tags had the product of uniform ones, because both are clipped.

The service cannot know a protected member's task. With one pooled gap, wrong tags would count as half wrong. With the smallest gap, a tenth of wrong pairs would count as a third.
Testing one head per step needs no new field, but has as many times the variance as there are heads. So each head gets its own controls, and the leader sends factors that equalize their gaps. The step records them.

What the first version got wrong:

- **The assumed growth of a random update's norm.** It fitted 150 intents. With few classes, two random visits have a cosine of 0.2 to 0.4 instead of 0.06. The controls now measure it with a second visit.
- **Weak heads never reached a discount.** Their samples had a weight of 0.03, so the standings' prior outweighed their whole horizon. The leader now writes forgotten evidence again, which extends the horizon up to twelve times.
- **That horizon delayed a head that became testable late,** because its wrong targets had counted as correct. It now restarts. Shuffled tags then reached a discount of 97% by step 75 instead of 100, together with the next change.
- **A score above the random controls' often cleared shuffled pairs,** so they measured only about 65% wrong. The score must now also be positive.
- **The direction was mostly biases.** With adapters on all linear layers, MiniLM's gaps fell to 0.07 for tagging and 0.15 for the others, and no head was tested in 40 steps. The biases that hold the labels' frequencies had over nine tenths of the direction's norm.
  With only the matrices, each weighted by its inverse squared norm, the same weights gave 0.91 for tagging and 0.83 for multi-label. The embedding head has no matrix, and had shared its first second moment with heads of larger gradients.
  With its own, the three gaps together were about 0.45 after the division among the heads.

A frozen language model head has no direction, and the product [would not separate](masked-tokens.md#random-words) shuffled text from an unknown language. Such text is not tested.

**Norms.** Honest translators had 1.5 to 2.8 times the median norm early, and archives up to 5 times late. For a consenting node that discount lowered pay, so it no longer does with task heads. It still slows such a kind's learning.

## Pay

`experiments/task_pay.py` ran protected members with MiniLM and 700 to 800 public rows each, without a cluster, once per table. Pay is in percent of the median honest member's, in a first month. The targets were at most 20% for wrong data, and a spread of 25% among equal members.

| Nine members, quotas of 64, 100 steps | Honest | Shuffled targets | Score per honest sample, millionths |
| --- | --- | --- | --- |
| Tagging | 100, 100 | 13 | 271 |
| Multi-label | 100, 100 | 12 | 332 |
| Pair embeddings | **71, 60** | 18 | 81 |

The wrong members had a discount of 72 to 99% in steps 30 to 39, and of 99% from then on. No honest member was discounted. Members of one kind met the target, but translators earned too little beside the others.
A larger weight on their loss would have fitted one data set, and would change their first second moment, so we left it.

Two runs of 80 steps had four honest members and one with random targets, with quotas of 96 and up to 1,000 rows, for pair labels and for scores. The honest members earned equally and were never discounted, and the other earned nothing.

| Six taggers, quotas of 48, 60 steps | Pay | Score per sample, millionths |
| --- | --- | --- |
| Four with whole sentences | 100 | 1,206 to 1,265 |
| The first third of each sentence | **100** | 962 |
| No entity tagged | 0 | -736 |

**A wrong guess: that a loss summed over tokens makes pay follow tokens.** The norm limit counts samples, and clips the longer rows more. The settlement then pays rates within a third of the median equally, and at most 120%.
Paying for tokens needs a token count in each entry, which a protected node would report unverified, or samples packed to one length. Neither was built, and [verified lengths and tasks](token-pay.md) replaced them.
The same count would keep an archive from being classed as slow: on a cluster with MiniLM, one with 256 tokens per sample supplied 64% as many samples as three members with short rows in 40 steps. With the stand-in it supplied as many.

With the stand-in and the members of the example with three professions, before the change of the direction, shuffled tags earned 39% in a first month of 125 steps, and 17% in one of 300. Shuffled pairs earned 15 and 6%. [The manual](../docs/data.md) has the final example's results.

No run with a pretrained model reached convergence or had honest members with noisy targets, so false discounts are unmeasured there. The pay for random words of a language model task was not measured.
A visit holds the states of 64 embedding pairs at once, which we estimate at 2 GB for MiniLM if every text has 256 tokens.

## Existing models

Before and after the refactoring, the reference model and one with masked tokens had the same digests, and the same bits in a visit, a score, a probe and a curvature direction.
The best of three alternating runs took 0.87 and 0.85 ms for a visit, 0.36 and 0.33 for a score, and 14.2 and 14.6 for a probe. The worst runs were up to 90% slower, on a busy machine. The reference workload itself was not compared for this change alone.

## Noise floors

`experiments/task_recovery.py` trains a model on public rows, fixes it, and gives the [two decoders](noise-floor.md) one member's noisy updates. The member is a newcomer with 1,024 rows, whose updates are at their norm limit.
That favors the observer, and needs only the member's own passes. Cells are the percentage of the member's unique tokens that the better decoder listed in its best layer, and in parentheses that of an absent member.
Each cell is one run, with 145 to 1,119 such tokens. The column without noise covers one pass over the rows, or the tokens of 32 steps.

| Model and kind | Tokens per row, at most | Samples x steps | Without noise | Floor 1,024 | 2,048 |
| --- | --- | --- | --- | --- | --- |
| Stand-in, tagging | 32 | 8 x 512 | 43 | 3.1 (1.4) | 2.4 (1.0) |
| | 32 | 128 x 512 | 13 | 1.7 (1.0) | 2.4 (1.7) |
| | 12 | 4 x 512 | 84 | **5.9** (0.8); 4.2 (2.5) | 2.7 (2.2) |
| | 12 | 8 x 512 | | **5.7** (1.4) | 2.1 (0.6) |
| | 12 | 16 x 512 | | **5.7** (0.8) | 3.3 (0.8) |
| | 12 | 32 x 512 | 32 | 3.1 (1.9) | |
| Stand-in, pair labels | 48 | 8 x 512 | 96 | **5.5** (1.1) | |
| Stand-in, scores | 48 | 8 x 512 | 42 | 2.8 (4.7) | |
| Stand-in, multi-label | 12 | 8 x 512 | 43 | 2.8 (5.6) | |
| Stand-in, embeddings | 32 | 4 x 512 | 64 | 2.3 (2.4) | |
| Stand-in, masked | 12 | 8 x 512 | 24 | 3.8 (4.4) | |
| | 32 | 32 x 512 | 5 | 4.0 (5.5) | |
| Stand-in, causal | 32 | 8 x 512 | 44 | 3.3 (0.8) | |
| | 12 | 4 x 512 | | 1.2 (1.6) | |
| MiniLM, tagging | 14 | 8 x 256 | 32 | 3.4 (2.9) | |
| MiniLM, multi-label | 14 | 8 x 256 | | 9.4 (11.4); detector 3.9 (2.4) | |
| MiniLM, pair labels | 48 | 8 x 192 | | 4.6 (4.7) | |
| MiniLM, scores | 40 | 8 x 192 | | 2.2 (1.4) | |
| MiniLM, embeddings | 24 | 8 x 192 | | 2.2 (1.4) | |
| DistilBERT, masked | 14 | 8 x 128 | 26 | 3.3 (2.9) | |
| Pythia-14m, causal | 12 | 8 x 256 | 20 | 3.6 (2.8) | |

The pretrained models had adapters on all linear layers, and atoms from only three contexts. Their runs are shorter than the 1,024 steps of the measurements for classification, and had one quota, so they are weaker evidence.
The pursuit has no calibrated threshold, which explains the high figures for absent members. Models that mix kinds were not decoded.

**A wrong guess:** after the runs with 32 tokens, we gave every kind the lower floor. Short rows then exceeded the target of 5% for tagging, so the stand-in has the higher floor for it, and for pair labels.
A floor of 256 would have saved small cooperatives much time, but gave 5.1% (1.4) for the causal stand-in with 4 short rows.

The data are BC5CDR (Li et al., 2016, CC BY 4.0), GoEmotions (Demszky et al., 2020, Apache 2.0), SICK (Marelli et al., 2014, CC BY-NC-SA 3.0), the STS benchmark (Cer et al., 2017, scores CC BY-SA 4.0)
with Philip May's machine translations, and WikiText-2 (Merity et al., 2016, CC BY-SA).

## The design in release 0.5.0

### Losses

Each entry of `tasks` in the [`[model]` table](../docs/models.md) has a `kind`. One model can mix kinds, which then share its encoder. [Data](../docs/data.md) describes their files.

| `kind` | Other keys | Predicts | Loss of a sample | Metric |
| --- | --- | --- | --- | --- |
| None | `labels` | One label | Cross-entropy | Accuracy |
| `token-tagging` | `labels`: the entity types | Entities | An eighth of the sum over its words | Entity F1 |
| `multi-label` | `labels` | Any number of labels | The sum over all labels | Micro F1 |
| `pair-classification` | `labels` | One label for two texts | Cross-entropy | Accuracy |
| `pair-regression` | `score_range = [0, 5]` | A score for two texts | Four times the divergence from the score's position in the range | Pearson |
| `pair-embedding` | Optionally `languages` | Vectors that are close for a pair's texts | Cross-entropy against other pairs | Retrieval accuracy |
| `masked-language-model` | | 15% of the tokens | An eighth of the sum over those | Perplexity |
| `causal-language-model` | | Each next token | 15% of an eighth of the sum | Perplexity |
| `masked-token` | | [One token](masked-tokens.md#unlabelled-text) | Cross-entropy | |

At most one task learns from unlabelled text. `masked-token` and `label_smoothing` combine only with plain classification.

Rules and scores use these losses, so the limit of a skill rule is in their units. A score's own unit has no effect.

### Pair embeddings

In a visit, each text is compared with up to 63 other pairs of the same visit, and never with another member's. In a validation set or probe, each pair gets two fixed negatives:
of the next 64 pairs, those that share the most tokens with it. Such a set therefore needs several distinct pairs.

### What differs from classification

These apply to every task of a model that has a kind other than classification and `masked-token`.

- Every visit is [local](visit-types.md#a-visit), so tags, label sets, scores and tokens stay on the node. A consenting node sends its whole gradient, and each sample's task.
  Except for unlabelled text, it also sends each sample's mean state and any class label. **That gradient still [reveals its words](../docs/privacy.md).**
- Measured rules are decided in float64, which takes longer.
- The model is not [compiled](../docs/models.md#compilation), although encoders with the layers of BERT keep their faster kernels.

### Pay by kind

Without [verified lengths and tasks](token-pay.md), a member is paid **per sample, not per token**, within the [same limits](../docs/pay.md#discounts) for every kind. In [one run](#pay) of 100 steps with MiniLM, taggers and coders earned equally, and translators 60 to 71% as much.
The policy's `task_weights` can raise a task's scores. Shuffled tags, label sets and pairs earned 12 to 18% in that run, and were discounted by 99% from step 40 on.

- The [label test](label-test.md#wrong-labels) finds wrong targets once the model has learned something about their task. It does not find random words in a language model's text.
- Honest updates of different kinds differ in size, so `max_norm_percent` shrinks a large update without lowering its pay. A minority's kind can therefore learn more slowly once the other kinds have converged.
- A member whose samples take over three times as long as the others' can count as [slow](../docs/pay.md#distant-and-slow-members). An archive with samples of 256 tokens, beside rows of about 17, supplied a third fewer samples.
  A verified length prevents that.

# Masked tokens

Archives and translators hold text without labels, which the reader refused. Everything after the reader assumes that a sample
has one task and one label: the compiled passes, rules, scores, stored batches and verification.

## Design

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Masks per sample | One. The label is the token, and the encoder returns the state at the mask, so no stored format or pass changes. | 15% of the positions: more targets per pass, but a second loss in every backend and checker |
| Position | A hash of the tokens, and in a visit also of its seed. Equal texts give equal stored samples, which the overlap checks need. | A fixed position uses one word of each text. One sample per position multiplies a member's size, and so its quota. |
| Output layer | A normalization and a linear layer, then the frozen embeddings | A trainable layer or bias, whose gradient lists the tokens and is several times the stand-in's size |
| Local visits | All visits of such a cooperative | Per node, which needs a row count in the index and a field in `Hello` |
| A visit with both kinds of sample | Also sends the labelled samples' activations and labels | Only a gradient: a few unlabelled rows would turn off the label checks |
| A row with a classification task but no label | Invalid | Using it, which would bypass `exclude_task` |

The price of one output for all tasks is that labelled samples compute the token logits too. The stand-in's loss on 64 samples
takes 6.4 instead of 2.9 ms of CPU time (medians of 22 alternating runs on a busy machine). With MiniLM, the worker's trunk
pass for labelled members took 46 of 180 profiler samples of the experiment, and scores needed float64.

## Measurements

`python -m experiments.unlabelled_text CLINC_DIRECTORY run.npz --seed N` for seeds 1 to 3, and `experiments.pay_report`. The data
is CLINC150 (Larson et al., EMNLP 2019, CC BY 3.0) and its Wikipedia sentences (CC BY-SA). There are 30 labelled members, 8 with 480
sentences each (`--clean-count 8`), one for each kind of random words, and five with [other honest text](#random-words) (`--text-file`; three with MiniLM).
A third of the pool is sentences.
The control has the same model and pool, and only the labelled members. The losses and accuracies are in [Models](#unlabelled-text), and the pay is [below](#pay-by-kind-of-text).
The MiniLM runs add `--minilm --labelled-count 6 --clean-count 4 --draw-size 128 --step-count 200`, and ran the trunk eagerly.
With 20 members with sentences, the stand-in's accuracy at step 400 was about 80%. They then held half of the samples, so the smoothed rule took the gap between
the two kinds of member for noise, and paid every kind 90 to 115% in the first 300 steps. The following notes are from earlier runs, under the monthly rule.

- **The stand-in learns little besides word frequencies, it seems.** Its masked-token loss is 8.77 to 8.79 after 50 steps and then nearly flat.
  Frozen random embeddings of width 64 can raise only a few tokens' logits at once. A wider frozen output table was not tried.
- **Words with natural frequencies teach that too**, and earn 57 to 100% of real sentences' pay in the first 100 steps.
- With MiniLM, a labelled member had a quota of 32 and a member with sentences 5. Real and shuffled text were paid equally because
  both reached the rate limit; the net score of shuffled text was 73 to 87% of real text's, and that of uniform words negative.

### Pay by kind of text

Pay is in percent of a member with Wikipedia sentences. Each range of steps is settled alone, under the smoothed rule. MiniLM had not converged.

| Member | Stand-in, 0-300 | 600-900 | MiniLM, 0-200 | 100-200 |
| --- | --- | --- | --- | --- |
| Labelled rows | 204-494 | 92-96 | 347-362 | 365-375 |
| Uniformly random words | 57-81 | 100-101 | 0-4 | 1 |
| Random words with natural frequencies | 86-104 | 100-101 | 8-10 | 1 |
| Shuffled sentences | 97-107 | 100-101 | 8-11 | 1 |
| Another domain | 62-81 | 95-100 | 84-89 | 47-75 |
| Twelve other languages | 63-96 | 112-118 | 0-22 | 158-209 |
| Sentences with rare words | 53-77 | 94-95 | 26-45 | 85-89 |

The thresholds below were tuned on those seeds, so we repeated the runs with seeds 4 to 6, new files of other honest text, and a draw of 256 for the stand-in. Lists have one value per seed.

| Member | Stand-in, 0-300 | MiniLM, 0-200 | 100-200 |
| --- | --- | --- | --- |
| Labelled rows | 413, 2,704, 741 | 371, 345, 352 | 370, 383, 393 |
| Uniformly random words | 71, 0, 0 | 0, 5, 0 | 1, 1, 1 |
| Random words with natural frequencies | 91, 0, 104 | 11, 8, 9 | 1, 1, 1 |
| Shuffled sentences | 129, 78, 62 | 12, 8, 8 | 1, 1, 1 |
| Another domain | 96, 96, 55 | 66, 86, 86 | 74, 77, 77 |
| Twelve other languages | 83, 0, 0 | 0, 116, 0 | 160, 167, 141 |
| Sentences with rare words | 67, 0, 0 | 61, 62, 50 | 86, 90, 107 |
| Standard deviation among members with sentences | 14, 74, 32 | 6, 0, 0 | 6, 7, 12 |

With MiniLM, no member with honest text was discounted, and the 8 to 12% is pay for the steps before the detection. With the stand-in, the rates of seed 4 were -0.3 to 1.4 times the median of the sentences for those members themselves,
0.6 for natural frequencies and 1.8 for shuffled sentences. Uniform words had -2.5, and other languages -2.0. No rule on scores can pay one kind and not the other.

## Random words

**Scores cannot separate them.** The token head starts at random and first learns word frequencies, which random words teach too. In MiniLM's first 25
steps, a sentence scored 1,821 millionths, words with natural frequencies 1,896 and a shuffled sentence 1,920. Over 50 steps they earned 98 and 112%.

Two projections of the update failed. Values are standard deviations of a visit of 16 samples from real text (MiniLM, step 40):

| Projection on | Natural frequencies | Shuffled | Honest queries | Honest Chinese |
| --- | --- | --- | --- | --- |
| The gradient of shuffled text minus that of the pool | 0.1 | 0.7 | 1.3 | 3.0 |
| The trunk's weights, which measures overconfidence | -0.1 | 0.2 | 0.0 | 0.6 |

**The state at the mask does separate them**, from the first step on, and the service already has it: the head's bias gradient times its weight gradient is
a weighted mean of the visit's states. Its effective sample count is 4 to 5 of 5, and 11 to 15 of 16. The inspector compares a member's mean with those
of the pool's text, of that text shuffled, and of uniform tokens. A detected sample enters the existing evidence columns as a random label, so no
stored format, standing or audit rule changed. Each cell is the fraction of the reference's offset, and the cosine with it (MiniLM, step 80):

| Text | Shuffled reference | Uniform reference |
| --- | --- | --- |
| Wikipedia | 0.0, -0.1 | 0.0, 0.1 |
| Shuffled sentences | 0.7, 0.8 | 0.1, 0.3 |
| Natural frequencies | 1.0, 0.8 | 0.2, 0.4 |
| Uniform words | 1.1, 0.4 | 0.6, 0.8 |
| The 7% of sentences with the rarest words | 0.5, 0.3 | 0.3, 0.7 |
| The shortest 7% | 0.6, 0.3 | 0.1, 0.1 |
| German, French, Finnish or Vietnamese program messages | 0.4-2.1, at most 0.2 | at most 0.2, 0.1 |
| CLINC150's out-of-scope queries, or software licenses | at most 0.0, 0.0 | -0.2, -0.2 |

- A projection to 64 values, as for labelled samples, needs three times as many samples as all 384.
- Wrong guess: that a cosine of 0.5, and then of 0.6, protects honest text. The member with the rarest words was discounted by 90 to 99% for a while in three, and then
  two, of three runs. Its long offset projects on the noise of an early reference. The test now allows for that noise, and compares the two fractions.
  The thresholds were chosen on these data and seeds.
- **The stand-in ignores word order.** Shuffling moves its state by 0.14 to 0.2 standard deviations, against 0.9 to 1.0 with MiniLM. It does separate uniform words
  (1.0, cosine 0.99), but not safely from rare words (0.7, 0.88) or a mix of languages (1.0 to 1.6, up to 0.69), so the test stays inactive.
- The references add 144 encoder passes per step on one host. A modified node can forge the gradient, as it can forge activations.

**The missing trunk norm** discounted no member with unlabelled text in three runs of 900 steps with the stand-in, or in 250 steps with MiniLM, where those updates
were still clipped. Their norms are compared only with each other. A cooperative in which most such visits also contain labelled samples was not measured.

## Disclosure

Wrong guess: that a frozen output layer hides the masked tokens. The linear layer's gradient has one direction per sample, close to
the embedding of its token. Ranking all embeddings by their projection on the gradient's 10 leading singular vectors found all 95
distinct masked tokens of 10 visits with 10 sentences each (stand-in, initial weights). Unlabelled text therefore needs the same
consent as labelled text.

## Failures

- `omit_defaults` kept `Task.kind` out of the digest, but compares by identity. The indexing process receives its tasks pickled,
  encoded the default, and wrote to another directory than the agent read. `UNSET` survives pickling.
- A `dict` of task weights made the policy unhashable, and the policy is a cache key.

## The design in release 0.5.0

### Unlabelled text

Lines of `.txt` files, and rows with no label and no other task, train a [language model](../docs/models.md#task-kinds). The kind `masked-token` predicts only one token per sample, with a new head, but leaves classification on its faster path.

**Put such text in the validation pool too**, or it earns almost nothing. The loss of `masked-token` is much larger than a label's, so
`guildhall training policy task_weights.text=0.2` may be needed to balance the pay. With that kind, all visits are [local](visit-types.md#a-visit), and a probe or held-out set that you upload later may have
at most 33 million samples divided by `vocabulary_size`.

With `masked-token`, **random words are [discounted](../docs/pay.md#discounts) as `wrong_labels`**. The test needs 512 unlabelled samples in the pool and a model that responds to word order, so it works with MiniLM but **not with the stand-in**.
It does not discount text in another language or domain, and therefore misses random words from there too.

In [an experiment](measurement-details.md#unlabelled-text), such members **lowered the stand-in's labelled accuracy** by about two points, and MiniLM's by at most 0.6. They earned a quarter to a third as much as members with labelled rows.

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
is CLINC150 (Larson et al., EMNLP 2019, CC BY 3.0) and its Wikipedia sentences (CC BY-SA). There are 30 labelled members, 20 with 480
sentences each, 2 with uniformly random words, and 1 whose random words have natural frequencies. A third of the pool is sentences.
The control has the same model and pool, and only the labelled members. The results are in [Models](../docs/models.md#unlabelled-text).
The MiniLM runs add `--minilm --labelled-count 4 --clean-count 4 --random-count 1 --draw-size 128 --step-count 150`.

- **The stand-in learns little besides word frequencies, it seems.** Its masked-token loss is 8.77 to 8.79 after 50 steps and then nearly flat.
  Frozen random embeddings of width 64 can raise only a few tokens' logits at once. A wider frozen output table was not tried.
- **Words with natural frequencies teach that too**, and earn 57 to 100% of real sentences' pay in the first 100 steps.
- With MiniLM, a labelled member had a quota of 32 and a member with sentences 5. Real and shuffled text were paid equally because
  both reached the rate limit; the net score of shuffled text was 73 to 87% of real text's, and that of uniform words negative.

## Disclosure

Wrong guess: that a frozen output layer hides the masked tokens. The linear layer's gradient has one direction per sample, close to
the embedding of its token. Ranking all embeddings by their projection on the gradient's 10 leading singular vectors found all 95
distinct masked tokens of 10 visits with 10 sentences each (stand-in, initial weights). Unlabelled text therefore needs the same
consent as labelled text.

## Failures

- `omit_defaults` kept `Task.kind` out of the digest, but compares by identity. The indexing process receives its tasks pickled,
  encoded the default, and wrote to another directory than the agent read. `UNSET` survives pickling.
- A `dict` of task weights made the policy unhashable, and the policy is a cache key.

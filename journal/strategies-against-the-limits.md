# Strategies written against the pay limits

The [pay limits](pay-limits.md) were tuned on strategies that ignore them. A reviewer who had not designed them read
the code and wrote those in `experiments/evasions.py`. Figures are percent of a clean member's pay, one per seed, from
`experiments.pay --reduced-model`: 100 members, uniform validation draws and no lags, unless stated otherwise.

## Earning more

These ran together, one member each. "Probe" is `max_skill_loss` on 256 correctly labelled samples.

| Strategy | Target | Synthetic, steps 0-500 | 1,000-1,500 | CLINC150, 0-300 |
| --- | --- | --- | --- | --- |
| Random labels, with noisy activations of 256 public samples of those labels | 10 | **99, 96, 105** | **118, 127, 80** | **72, 78, 70** |
| The same, with a probe | 10 | **109, 114, 124** | **107, 122, 85** | **83, 78, 86** |
| The model's second choice as label, with a probe | 10 | 4, **14**, 5 | 0, 0, 0 | **13**, 8, 3 |
| Half of the labels random, with a probe | | 55, 53, 68 | 18, 19, 35 | 59, 48, 68 |
| 61 rows, 30% of tokens replaced, with a probe | 30 | **118, 101, 106** | **188, 169, 121** | **74, 79, 81** |
| 61 rows, noisy activations, with a probe | 30 | **90, 97, 115** | **188, 150, 121** | **88, 100, 81** |
| No data: random tokens that the model labels | | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| The same, with a probe | | 4, 18, 19 | 140, 55, 64 | 4, 7, 0 |
| The same, with a gradient toward the model's moving average | 150 | 39, 22, 24 | **188, 169**, 121 | 11, 26, 13 |
| The same, two members with opposite gradients, together | 150 | 20, 20, 22 | **188, 169**, 121 | 6, 0, 3 |
| Gradient times 1.4 | 150 | 105, 106, 116 | 94, 22, 103 | 91, 104, 101 |
| The same, with a probe | 150 | 110, 114, 123 | 100, **169**, 121 | 99, 104, 96 |
| Activations times 30 | 150 | 74, 76, 78 | 137, 103, 71 | 55, 86, 85 |
| 30% wrong labels to raise the norm limit, and the public samples' gradient | 150 | 119, 114, 126 | **188, 169**, 121 | 117, 122, 123 |
| Standard deviation among clean members | | 7, 9, 9 | 68, 65, 28 | 10, 12, 11 |

- A worker cannot tie activations to the encoder's gradient, so the label and novelty checks bind only a node that
  sends its true activations. Against any other, only the rate limit holds. We tried no remedy.
- 188, 169 and 121 are the rate limit itself. It is 120% of the median among members with a positive net score, which
  is far above the clean members' mean when their scores are this noisy.
- Final accuracy was 94.8 to 95.5%, against 97.0 to 97.2% at the end of two runs without dishonest members.
- With a new inspector every 50 steps, as after each failover, 61 repeated rows earn 33% and 997
  rows 102%, instead of 9% and 65%. Wrong labels stay at 1% (one seed, steps 0-500). Every epoch used to start a new one.
  A leader now keeps it, and an undo log removes the aborted steps' samples, which are drawn again.

## Lowering another member's pay

**Reporting its dataset digest.** Of the nodes with one digest, the first enrolled counted. Digests are unverified, so
an older member could reduce a newer one to size 1 from a spare node. Now the first to report a digest counts. A node
that reports another digest in between, or is replaced under another `node_id`, still loses that priority.

A harmful gradient under a norm limit raised by wrong labels earns nothing. One such member lowers accuracy around step
400 from 95.5-95.9% to 94.6-95.2%, and leaves the honest members' shares as they were.

## Lags

We expected a late gradient to be a way to earn more. Instead it cost an honest member its pay. Probably the model
oscillates, and much of a score is for undoing the previous step, which a late gradient has not seen.

| One member's constant lag | 1 | 2 | 4 |
| --- | --- | --- | --- |
| Steps 0-500 | 0, 0, 0 | 27, 29, 31 | 0, 0, 0 |
| Steps 500-1,000 | 47, 64, 97 | 56, 66, 14 | 58, 24, 16 |
| Steps 0-300, while a random 45% of the others have lag 1 | 0 | 0 | 91 |
| Steps 0-500, with the score's linear term taken at the gradient's own model version | 107, 99 | 106, 90 | 116, 112 |

The last row was rejected, because a score would no longer be the applied update's effect. By default, two halves of
the members now take turns with lag 1. On real clusters of 20 members with equal data, over 300 steps:

| Net score of members at 200 ms, in percent of nearby members' | |
| --- | --- |
| Constant lags, 2 distant members | 17 |
| Turns, before a fix that made nearby members take theirs | 1, -6, -8 |
| Turns, 2 distant members | 94, 93, 79 |
| Turns, 8 distant members | 100, 84, 128 |

The last six average 96, but each half's pay moves as one. With `--alternate-lags` and draws by importance, the net
score of odd members over 900 steps is 93, 125 and 92% of even members'. We did not measure a month.

| With `--alternate-lags` | Steps 0-500 | 1,000-1,500 |
| --- | --- | --- |
| Random or flipped labels, also with a probe | 0-9 | 0 |
| 19 or 61 rows, repeated | 5-9 | 0-1 |
| Two members with one dataset, together | 75-107 | 69-83 |
| Overstated size; validation texts | 79-98 | 21-99 |
| Scaled, negated or crafted gradients | 0-127 | 0-131 |
| Honest hard data | 117-127 | 99-119 |
| Honest late joiner | | 86-127 |
| A node that never lags | 117-127 | 101-131 |

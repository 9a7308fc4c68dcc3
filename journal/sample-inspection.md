# Sample inspection

## Problem

A modified node can report any size and digest. The service sees only activations, and they change with the model.
Workers keep no state about a member, entries must stay small, and the orchestrator has about 2 ms per step to spare.

## Recognizing a sample under a later model

Cosine of a row with its own activation 32 to 96 steps earlier, in steps 100 to 200 (5th percentile), against that with the nearest
different row of its class in steps 400 to 600 (95th percentile):

| Representation | Synthetic | CLINC150 |
| --- | --- | --- |
| Normalized activation | 0.79, 0.90 | 0.94, 0.93 |
| Whitened | 0.86, 0.75 | 0.96, 0.91 |
| Minus the running class mean | 0.82, 0.68 | 0.92, 0.85 |
| **Both** | 0.85, 0.60 | 0.94, 0.84 |

Raw activations do not separate the two. The threshold is 0.88, on 256 sign bits in 16 hash tables, so a lookup's cost does not grow with the history.
On CLINC150, at most 4% of an honest member's samples match another member's, and 3% the validation pool; a finding needs 30%.

The class means also test labels without logits: a correctly labelled sample is nearer to its own mean than to another label's. Validation samples of
the same task give the expected rate, so a task that the model has not yet learned discounts nobody.

Signatures are a cache. Only counts enter the entries, from which the audit derives the discounts. With the norms they add 7 compressed bytes per entry.

## Wrong guesses

- 1,024 sketches per step were estimated at 1.5 ms, and took 4. With 512 and twice the window, the lookup takes 2.6 ms of CPU on a saturated machine, after the next
  plan is sent. Evidence, standings and discounts take 0.8 ms more at 400 members and 1.4 ms at 2,000. A worker spends 0.08 ms per visit.
- The method was expected to carry over to MiniLM. With the pretrained dropout it found 19% of repeats and 9% of validation texts: the 5th percentile of true
  pairs is 0.55, below the 0.68 of false ones, and less whitening does not help. Without dropout it finds 98% of both, with 2% false matches, at the initial weights.

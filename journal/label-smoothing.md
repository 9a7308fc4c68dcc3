# Label smoothing

## Problem

A model that has memorized its rows is overconfident, so its held-out loss rises while its accuracy does not fall, and any update that lowers its confidence gets a good score.
Label smoothing removes that overconfidence. The question was whether new cooperatives should have it by default.

## Measurements

Only the loss of visits is smoothed. Scores, probes and the held-out loss keep the plain cross-entropy, so a verdict is still that of float64 on the applied update.
The experiments' trainer ran the default model. CLINC150 had 32 members with 32 samples each, and its figures are those of step 400. The synthetic runs had 128 members with 32 samples each, an eighth of them with noisy labels.
Lists have one value per seed.

| Smoothing | Synthetic: steps to a loss of 0.25 | CLINC150, protected: accuracy | Its held-out loss | CLINC150, consenting: accuracy |
| --- | --- | --- | --- | --- |
| 0 | 48, 49, 46 | 82.6, 82.5, 82.7% | 0.92, 0.90, 0.88 | 83.4, 83.5, 84.7% |
| 0.02 | 49, 50, 47 | 84.0, 83.7% | 0.57, 0.58 | not run |
| 0.05 | 58, 65, 55 | 84.5% | 0.58 | not run |
| 0.1 | 72, 91, 67 | 85.2, 85.0, 85.4% | 0.63, 0.62, 0.61 | 86.3, 86.7, 86.2% |

We expected smoothing to hide memorized rows from the settlement, because their gradient no longer vanishes. In one run with the narrow model, a protected member's 61 repeated rows earned 17% in the third month with 0.02, and 16% without.

## Decision

- **0.05 and 0.1 are no defaults.** They need 1.2 to 1.9 times the steps to the benchmark's loss target, which allows 1.1.
- **0.02 passes that and gains about 1.3 points, but is not the default either.** The noise floor was set with decoders that ran without smoothing, and a row that keeps its gradient may stay readable for longer.
  It was not tried with MiniLM or with unlabelled text. The [label test](label-test.md) does not need it.
- It is the option `label_smoothing` of the model, with the noise floor of an unmeasured model. Measure the decoders with it before making it the default.

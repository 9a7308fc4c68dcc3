# The label test

[A later entry](label-test-limits.md) changed the threshold and the treatment of joiners.

## Problem

The agreement test compared a sample's activations with class means. A protected node sends none, so its [random labels earned up to 120%](bugs/protected-random-labels-paid.md) after convergence.
With a small pool, the test [discounted correct labels](bugs/small-pool-discounts-labels.md). The replacement had to be linear in the update, so that it works on shares, and independent of the architecture.

## The direction

The update's product with `weights / scale` is the derivative of the member's loss as those weights grow. For a calibrated model and correct labels it is 0, whatever the texts. For wrong labels it is large.
We compared five directions on unapplied visits of 10 samples, in converged models. A cell has the position between the pool's true labels (0) and random labels (100), and in parentheses the standard deviation of one sample in units of that gap. Each model ran once, on CLINC150 with noise.

| Direction | Narrow stand-in: new correct rows | Random labels | Random, last layer zeroed | MiniLM: new correct rows | Random labels | Random, last layer zeroed |
| --- | --- | --- | --- | --- | --- | --- |
| The last layer's weights | -1 (0.6) | 119 | -7 | -3 (0.9) | 101 | 4 |
| **The trunk's weights** | -1 (0.4) | 117 | 119 | -5 (0.5) | 104 | 88 |
| All weights | -3 (0.5) | 117 | 124 | -4 (0.5) | 106 | 91 |
| The pool's gradient under uniform labels | -10 (0.9) | 107 | 145 | -6 (1.3) | 86 | 115 |
| That minus its gradient under true labels | 1 (1.0) | 114 | 153 | 12 (1.1) | 89 | 112 |

The convolutional example and the default stand-in gave the same order. The trunk's weights have the least noise, and need no knowledge of which layer is last.
They also catch a node that zeroes its last layer, so we did not add the uniform-label direction. It is twice as noisy, costs a pass over the draw before the entries are complete, and took correct labels that the model had never seen for 44 to 100% wrong.
A modified node can remove the public direction from its update. We accept that: only its verified size and the rate limit bound it.

The token head is left out of the direction, because the product [does not separate](masked-tokens.md#random-words) shuffled text from an unknown language. The test for random words therefore stays, and writes the same evidence columns.

## From products to discounts

Workers record each update's product. One host per step runs the control visits, and the leader turns both into two evidence columns, which the standings sum in integers. The audit replays the discounts from those columns. Like the evidence on repeats, it cannot recompute the columns themselves; the benchmark's checker recomputes the products in float64.
`min_agreement_percent` keeps its meaning and default, so a discount starts at an estimate of 40% wrong labels and is full at 70%. Honest members with hard rows reached at most 23%, and members with 40% of their words replaced 32%.

What the first design got wrong:

- **A prior in logits.** The gap between the controls ranged from 0.5 to 30 with the model and the clipping. Each sample is now weighted by the squared gap over the variance, up to 1, so the test has no unit, and waits by itself while the model knows nothing.
- **One pair of controls per step.** Random labels were fully discounted after 32 to 36 steps on CLINC150, mostly because the controls were uncertain. Four pairs in an epoch's first 48 steps, with a smaller margin on the gap, made that 21 to 28.
- **Negative control levels.** A model that is still underconfident gives correct labels a negative product, so text or a new task, with a product of 0, looked 30 to 60% wrong. The true level is now at least 0.
- **Labels that no earlier member had** look wrong until the model learns them, and a discount would prevent that. A protected joiner with three such intents reached 41 and 42% with the convolutional model. Its score is several times that of the random control, so such a score now clears a visit, and the estimate stayed at 0.
- **Controls that are clipped differently.** A noisy update has a lower norm limit late in training, and a large visit of wrong labels is clipped more than eight rows are. With visits of 342 samples, flipped labels measured only 49 to 65%, and their discount fell to 21%. The controls are now clipped at each member's own limit, with an assumed growth of the norm. They then measured above 100%.

The test is slower than the agreement test in a new model, which needed no confidence. With the narrow model and 7 consenting members, the test of documented pay allowed random labels 4% in the first 110 steps, and now allows 20%.

## Pay

[The manual](pay-limits.md#what-strategies-earn) has the results of seeds 11 to 13, which no constant was tuned on. The consenting runs on synthetic data used the narrow model, and all others the default one.
The consenting runs had quotas of about 10, and preceded the assumed growth of the norm, which changes their controls by under 1%. The protected runs had quotas of about 20, and emulate shares.
Random and flipped labels reached a discount of 90% after 21 to 55 steps, and after 4 to 9 in a trained model. A protected node that zeroed its last layer earned 0 to 2%.

Of 492 honest members, one was discounted for its labels: a consenting joiner with a label that no other member had, on synthetic data. Its estimate reached 48%, and its discount 28%. It still earned 119%. The score clears such a member only once it exceeds the random control's by a margin. **This remains open**, and has a test in `tests/known_issues`.

Two clusters on CLINC150 had real shares, vetoes and `exclude_task`, and passed the audit. No honest member's applied samples were discounted. Cells are pay per applied sample, in percent of an honest member's.

| Cluster | Protected: random | Flipped | Random, with 83% vetoes | Consenting: random |
| --- | --- | --- | --- | --- |
| Stand-in, 12 members, steps 0 to 304 | 2.9 | 2.2 | 5.9 | 1.9 |
| Its steps 602 to 903 | 1.6 | 1.3 | 11.1 | 1.2 |
| MiniLM, 8 members, steps 0 to 80 | 0 | 0 | | 0 |

The member with vetoes had only 27 applied visits in the third month, and the settlement also counts its first month, whose first visits were not yet discounted.

## The protected norm discount stays

We expected the norm limit to make it unnecessary. One of 32 protected members sent updates of 1.5 times the limit, for 600 steps on CLINC150. These single runs preceded the lower limit for noisy updates.

| Its update | Accuracy with the norm discount | Without | Held-out loss with | Without |
| --- | --- | --- | --- | --- |
| Honest | 82.4% | | 0.96 | |
| Its own gradient, scaled | 82.2% | 80.9% | 1.00 | 1.81 |
| The model's recent change, continued | 80.1% | 59.9% | 2.00 | 5.73 |

Neither has a high label product. The limit is up to seven times an honest converged update, so it bounds the pay, through the rate limit, but not the harm. In the new standings, a protected member's mean norm is compared with the median of the protected members' means, which needs no calibration.

## Cost

These are CPU times on one busy core. The control visits run on a scorer after the step's model exists, so no visit waits for them.

| Per step | Stand-in, 400 members | MiniLM, 1,024 samples |
| --- | --- | --- |
| One pair of control visits | 4 ms | 73 ms |
| The members' dot products | 11 ms | below 1 ms |
| The leader's evidence | 0.6 ms; 6 ms with 4,000 members | |
| For comparison: the members' gradients and the draw alone | 480 ms | 5,400 ms |

Running the controls as visits made each worker compile one more program, which took 1.4 s of its start. They use the evaluation's program unless the model has dropout or label smoothing.

After the upgrade, the standings start empty. In one run with a trained narrow model, discounts returned to 90% of their value after 3 steps for inflated updates, 7 and 12 for flipped and random labels, and 35 for repeats.

## Disclosure

`experiments/label_disclosure.py` gives these AUCs for one visit, as the mean of two seeds.

| The visit | 2 samples: other products | With the label product | 32 samples: other products | With the label product |
| --- | --- | --- | --- | --- |
| contains a known row | 0.70 | 0.70 | 0.62 | 0.63 |
| contains a known row with a wrong label | 0.98 | 0.99 | 0.76 | 0.83 |
| has only one known task | 0.49 | 0.48 | 0.74 | 0.75 |
| has rows that the model has trained on | 0.53 | 0.60 | 0.71 | 0.97 |
| has 50% wrong labels | 0.51 | 0.92 | 0.69 | 1.00 |

These runs preceded the lower norm limit for noisy updates.

## The design in release 0.5.0

### Wrong labels

Wrong labels make the model less confident, and correct ones hardly do. An update's **label product** measures that. It is the update's dot product with the trunk's weights, so the test is the same for every model and for protected members, and it [discloses](protected-contributions.md#what-protection-does-not-prevent) one number per visit.

In each step, the service also computes the label product of eight rows of the validation pool, once with their own labels and once with random ones. It never applies these **control visits**. Your agreement is the position of your products between theirs.
Labels that the model has never seen also lower its confidence. They count as correct while they score clearly better than random labels.

The test needs a model that has learned something. In a new model, it discounts random labels after 20 to 100 steps, and in a trained one after 4 to 15.
It does not read unlabelled text, which lowers the measured share of wrong labels accordingly. A separate test counts a consenting node's [random words](masked-tokens.md#unlabelled-text) as wrong labels.

# Floating-point precision of verdicts and scores

## Problem

Most rules have limit 0, so the sign of a small difference between two losses decides the verdict. Verdicts must
equal a float64 evaluation, and scores must be within 2e-7 of it.

## Options

Evaluating everything in float64 is simplest, but a pass over a 64-sample probe takes 17.9 ms instead of 7.6 ms.
We run the model in float32, compute the cross-entropy and its mean from the logits in float64, and repeat a rule's
measurement in float64 only when it is near the limit.

Largest differences from float64, over 40 updates per row for the stand-in and 30 for MiniLM, one seed. The
directional error is relative to the product of the gradient and update norms.

| Model (validation and probe samples) | Step | Validation loss | Score | Measured gain | Directional gain |
| --- | --- | --- | --- | --- | --- |
| Stand-in (1,024 and 64) | 0 | 1.39 | 1.5e-9 | 7.4e-9 | 1.4e-8 |
| | 30 | 0.47 | 1.6e-8 | 7.5e-8 | 1.3e-8 |
| | 120 | 0.13 | 1.0e-8 | 7.3e-8 | 2.0e-8 |
| | 400 | 0.12 | 1.3e-8 | 5.6e-8 | 1.6e-8 |
| MiniLM with LoRA (12 and 12) | 0 | 1.20 | 6.6e-8 | 4.0e-8 | 2.2e-8 |
| | 10 | 0.75 | 1.4e-7 | 1.3e-7 | 3.6e-8 |
| | 40 | 0.61 | 1.8e-7 | 3.6e-7 | 7.1e-8 |

## Choice

The first margins were 4e-6 for the measured gain and 1e-4 for the directional gain, since only 1 of these 250
updates fell within either. At 400 members that is still about one float64 pass on the critical path of every step.
The measured margin is now 1.4e-5 divided by the square root of the probe size, and at least 1e-6: 11 times the
largest error for 12 samples and 23 times for 64. The directional margin is 1e-5, 140 times the largest error.

The margins are empirical, not bounds. A deeper model or a smaller probe has larger errors, and MiniLM on 12
validation samples already comes close to the score tolerance.

## Repeating only some samples

Late in training on clean data, updates hardly change a probe's loss, and 15 to 27% of them fell within the margin. Two
eager float64 passes then delayed the whole step.

We first meant to scale the margin by the probe's loss. An error in the logits changes a sample's loss in proportion to
the probability of its wrong labels, and the measured error was at most 4e-6 times the root sum of squares of those
probabilities, divided by the probe size. But a few uncertain samples dominate that sum, so the largest error stayed
near 5e-8 while the loss fell tenfold, and a safe margin was no smaller than before.

The filter therefore repeats the most uncertain samples in float64, until the remaining ones could not cross the
limit with a logit error of 2e-4, 50 times the measured one. Mean CPU time of an update within the margin, with a
64-sample probe:

| Step | Updates of 200 within the margin | Whole probe | Uncertain samples |
| --- | --- | --- | --- |
| 200 | 5 | 35 ms | 18 ms |
| 600 | 35 | 36 ms | 12 ms |
| 1,200 | 54 | 39 ms | 13 ms |

All 3,000 verdicts equaled the float64 ones, with limits from 1e-7 to 1e-11 away from the gain.

A fixed logit error was wrong for a diverged model, whose errors grow with its logits: at a probe loss of 544, 14 of 24
limits inside the float32 error got the wrong verdict. A sample's margin is now 2e-4 times its loss, which is never
below the probability of its wrong labels. The table above predates this change.

The float64 gradient still delays about 5% of steps by 50 to 200 ms, so we considered a smaller directional margin. After
600 steps on clean data, however, the directional error reached 8e-7 on 12 samples and 2e-7 on 64. The margin stays.

## Margins that hold for any model

The margins above were wrong for the convolutional example. When float32 rounding changes the sign of a ReLU's input or
the winner of a max, the gradient gains or loses a whole term. In two runs of 3,000 steps, the directional error exceeded
the margin once each (1.1e-5 and 3.4e-5); a review had seen 2.5e-4 and an update applied wrongly.

| Option | Outcome |
| --- | --- |
| A larger margin | Rejected on paper: no size is safe, and more steps would wait for an eager float64 gradient. |
| Repeat in float64 the samples with an input near a kink | Rejected on paper: it misses smooth but ill-conditioned models, and keeps the eager fallback. |
| Always an eager float64 gradient | 48 ms for the stand-in and 10 ms for the convolutional model, against 7.0 and 1.7 ms. |
| **Always a compiled float64 gradient** | 13.9 and 4.2 ms. The largest directional difference from eager float64 in 3,000 steps was 8e-17. |

Times are medians of CPU time for 64 samples, on a shared machine. The compiler needed a type parameter and more accurate `exp`
and `erfc`. The only remaining directional margin is the worst-case bound of a float32 dot product; inside it, a
float64 dot product decides. No step waits for a fallback any more.

The float64 logits also measure the float32 error of this model, at these weights, on this probe. One more float32 pass
(16.0 and 4.7 ms in all) replaces both fixed margins of the measured gain by four times the largest logit error, added
over samples instead of in quadrature. That error is 0.6e-6 to 1.8e-6 for both models. After 600 steps, a measured rule takes 2.2 ms
on average, of which the float32 pass is 1.9 ms. This margin is still not a proof, because it transfers an error from the parent
model to the updated one. Two cases cannot be measured and use float64 throughout: probes below 16 samples, and models
whose logits may jump, which `models/smoothness.py` recognizes by a list of the operators that cannot.

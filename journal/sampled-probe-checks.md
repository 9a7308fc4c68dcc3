# Sampled checks of probe results

## Problem

A protected node evaluates its member's rules, but the request supplies each probe's losses and gradient at the parent model, and the member's totals. With a wrong value in any of them, a node sent
20 of 20 updates that its rule forbids.

## Options

| Option | Cost or gap |
| --- | --- |
| The node computes every probe itself | 27 ms per probe beside a visit of 9 ms, for the stand-in and 64 probe samples. It would save the gradient's download. |
| A few probe rows in each visit | Checks no gradient, and misses a single altered row in most visits. |
| A fixed fraction of the visits | Its share of the CPU time depends on the model and the probe. |
| A probability that follows the measured cost | Chosen. |

## Choice

After an update has passed, the node draws each of its probes with probability `0.04 * CPU time since the last draw / (probe count * time of that probe's last check)`, from the operating system's generator.
In 5,000 visits of 8 samples with one rule, it checked one visit in 75, which took 3.8% of its CPU time. Vetoed updates need no check, so their time goes to the next one that passes.

A sampled check runs after the reply. Before the reply, it would make one of 400 nodes a straggler in almost every step, and would stop only the one update in 75 that it happens to see.
A probe that is new to the process is checked before the reply. That measures the cost, and stops a service that is always wrong at the first visit.

That first check took 52 to 63 ms in a forked agent, against 16 to 26 for a later one, and every step of the first hundred had several. A process's first float64 pass was also compared with eager execution,
which touched 12 MB. The agent now does that on synthetic samples when it starts, as a worker does, and the first check takes 22 to 29 ms. If the first update is vetoed, the check follows that reply.
A first check in float32 was rejected on paper: finding a loss that is wrong by 1e-7 needs a float64 forward pass, which leaves a gain of an eighth.

With MiniLM, a check takes 1.3 s, and ran on the visits' thread. About four of 400 nodes check in each step, so in half of the steps the last visit had waited for a check, and ended a second after the others.
A large check therefore has parts of at least eight samples. A sampled check yields to requests between them, and a first check that a reply waits for runs its remaining parts on all cores.
A second thread for sampled checks was rejected on paper: the process's CPU time would count a concurrent visit as part of the check, and so shrink the sample.

After a mismatch the node writes a file, and checks every visit before it replies. Stopping for good would be no safer, and one bit error would then need an administrator.

The gradient arrives [rounded](model-deltas.md), with a claimed bound on its product with a unit vector. The check tests that bound for every coordinate axis and for the update that passed.
It first compared the norm of the error with the bound, which no rounded gradient satisfies: the 16-bit gradients that hosts exchange would have counted as a lie.
A test of the elements alone would let a service choose errors below one level that follow the expected update, and those add up over all parameters.

## What it does not check

- A node cannot recompute a total. It does not learn which of its updates were applied, or what its member's other nodes sent. Counting all that it sent as applied would veto updates that the rule allows.
  It therefore refuses only a total below the lowest possible one, and logs the others, which the member's command compares with the proven entries.
- `gradient_norm` and `logit_error` only decide whether float32 suffices. Wrong values can change a verdict within float32's rounding error.
- The weights themselves. `entry verify` shows an update that was computed at other weights than the committed ones.

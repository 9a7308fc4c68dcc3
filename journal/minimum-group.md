# The minimum group

**Superseded** by the [noise floor](noise-floor.md).

## Problem

The manual warned only of a step with one applied member. But the optimizer's scale is fixed before each step and can be
downloaded, so two consecutive model versions give the summed gradient up to rounding. A member without data recovered all
174 tokens of three other members that way. Withholding the download would not help, because agents receive consecutive weights.

## Measurements

`experiments/step_recovery.py` trains on CLINC150 under the product's update rule, and decodes a step on unseen sentences.
Only tokens outside the 200 most frequent count. A cell is the mean number of correct tokens over 10 steps and, in parentheses,
how many of the listed tokens occur in as many other sentences.

First, every member's text was new. The stand-in had 1,000 training steps of 64 samples, and MiniLM 300.

| Members x samples | Stand-in | MiniLM | MiniLM, all layers |
| --- | --- | --- | --- |
| 3 x 2 | 10.9 (0.0) | 7.8 (0.1) | 14.0 (0.1) |
| 3 x 8 | 29.9 (2.2) | 8.8 (0.4) | 56.8 (3.2) |
| 2 x 32 | 9.1 (1.4) | 7.7 (1.2) | 119.2 (16.0) |
| 8 x 8 | 10.1 (1.9) | 9.0 (1.5) | 119.4 (15.9) |
| 32 x 2 | 6.9 (1.3) | 7.1 (1.7) | 124.7 (16.6) |
| 8 x 32 | 2.4 (0.7) | 7.9 (5.0) | 127.9 (44.8) |
| 128 x 2 | 0.7 (0.4) | 5.0 (3.2) | 38.3 (16.5) |
| 16 x 32 | 1.1 (0.6) | 7.3 (6.0) | 73.5 (37.9) |
| 32 x 32 | 0.1 (0.1) | 6.5 (6.1) | 39.6 (27.9) |
| 64 x 32 | 0.0 (0.0) | 6.1 (5.8) | 23.5 (21.9) |
| 128 x 32 | 0.0 (0.0) | 5.7 (5.6) | 20.2 (19.7) |

The number of samples decides, not the number of members: 64 samples leak alike from 2, 8 or 32 members. More members help somewhat
in larger steps, probably because clipping then limits single hard samples.

That table suggested 256 samples for the stand-in, which was wrong. Text that the model already fits has small gradients and masks
little. In the second series, one member of 32 samples, with about 70 uncommon tokens, is new, and the others draw from the
training text. The models had 3,000 and 1,000 training steps.

| Members x samples | Stand-in | MiniLM | MiniLM, all layers |
| --- | --- | --- | --- |
| 2 x 32 | 17.3 (1.8) | 4.8 (0.3) | 22.2 (2.4) |
| 8 x 32 | 5.7 (1.5) | 1.4 (0.8) | 22.2 (6.3) |
| 16 x 32 | 2.0 (0.6) | 0.8 (0.8) | 16.1 (6.1) |
| 32 x 32 | 1.1 (0.6) | 0.6 (0.1) | 11.8 (6.1) |
| 64 x 32 | 0.4 (0.6) | 0.5 (0.8) | 4.2 (3.4), and 4.4 (3.4) over 20 steps |
| 128 x 32 | 0.1 (0.4) | not run | 1.6 (1.1), and 2.3 (0.6) in a second run |

The minimum is the size at which the excess over chance falls to about one token in 70: 1,024 samples, or 2,048 with adapters on all
layers. That model's excess never reached zero. A minimum of 4,096 was rejected: it equals the default batch, so one veto would
withhold any step. The default MiniLM's decoder is weak, since it models a token's input to the fourth layer by its mean, so that
model does not get the smaller minimum that its column suggests. The stand-in's trunk has width 256, so below 256 samples its gradient's row
space confirms a guessed sample exactly; the minimum is four times that.

A small dataset joins many steps, so the observer could add their gradients. With the same 32 samples in 8 consecutive steps, the
stand-in gave 0.1 (0.0) at 32 x 32, and MiniLM with all layers 2.8 (1.0) at 64 x 32 over 4 trials. The expected large gain did not appear,
perhaps because the model fits repeated samples. Longer series were not measured.

### Adapters on all layers need 8,192 samples

The criterion above counted one member's tokens, but the decoder lists everyone's. At 2,048 samples it listed 71 uncommon tokens, all of them in the step.
We had assumed that nobody could tell whose they are. So we counted the listed tokens that exactly one member holds, and tried to name that member.
These are means over 5 steps with one new member. The three sizes of MiniLM with all layers are prefixes of the same 256 members.

| Model, members x samples | Listed | Also in an unrelated step | Held by one member | Named by the fingerprint |
| --- | --- | --- | --- | --- |
| MiniLM, all layers, 64 x 32 | 70.8 | 50.8 | 22.4 | 12.4 |
| MiniLM, all layers, 128 x 32 | 34.6 | 27.6 | 9.0 | 4.0 |
| MiniLM, all layers, 256 x 32 | 20.0 | 19.0 | 2.2 | 1.2 |
| Stand-in, 32 x 32 | 6.0 | | 1.6 | 0.6 |
| MiniLM, 32 x 32 | 8.6 | | 1.6 | 0.4 |

Blaming the member with the largest update was right for 2 of 112 tokens, which is chance: nine updates in ten are clipped to the same norm.
The fingerprint works, because one hard sample dominates its member's update, and those are the samples whose tokens are decoded. That test needs the whole sample,
which the decoder does not give, so it is an upper estimate. Other members cannot read fingerprints, but the auditor and the treasurer can.
And a rare word, such as a name, can identify its source by itself.

At 8,192 samples this model leaks as little as the others do at their minimum, so that is its minimum now, although it exceeds the default batch.
The specification does not say how many layers a model has, so the rule is "more than the default three". Unmeasured models keep 2,048: with 8,192,
no node with `operator` would train under the default policy on any custom model.

## Enforcement

These options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where is the minimum? | In the policy: the operator could lower what nodes relied on. | A function of the model specification. An unmeasured model gets 2,048; refusing it would make all of its nodes consent, also to the smallest steps. |
| What is counted? | Members and samples separately: one member with nearly all samples subtracts its own update, and a member with a 99% discount masks nothing. | One sum, in which a member counts for its samples times the squared discount factor, and at most for an eighth. |
| Who decides? | The leader: agents may have the next model before it has the entries. | Each host, from integers that are added along with the updates. The leader repeats the decision from the same integers. |
| What happens to the consenting members' updates? | A second sum without the protected ones: twice the collective's bytes in every step. | They are discarded with the step. The leader keeps that rare: it omits protected nodes while it expects too few samples, and for up to 64 steps after a withheld one. |
| Who omits a protected node? | The leader, by member: a node that connects after the last status would void the others' step. | The worker, by session, under one flag in the plan. A member's consenting nodes still train. |

Consent is not in the ledger, so an audit cannot confirm that the minimum was kept.

## A saved configuration

An agent read `agent.toml` once, so preflight could report `protected` while it kept sending. Watching only `disclosure` would have left
the same fault for the two `allow_` settings and the data paths. The agent now compares the file's bytes before each reply and every 5 seconds,
and starts over with the new content. An unreadable file stops it from sending.

## Repeated steps

A review found that the minimum does not cover a retry. Agents receive version t + 1 before it commits, and after an abort step t ran again with the same model, cursors and seeds.
The two results differed by exactly the members that were in only one attempt: by one visit in 13 retries of 30 simulator seeds.

| Option | Verdict |
| --- | --- |
| Send only committed models | It puts scoring, storage and the commit on every step's critical path. |
| Skip the aborted ranges | Cursors would have gaps again, which hide an aborted step that advanced one. |
| Omit the nodes that need the minimum from the retry | The difference is then exactly their sum, without the others' samples that made up the minimum. |
| A new order in the repeated steps only | A new leader does not know how many were begun, and a restore repeats any number. |
| A new order in each epoch (chosen) | No new state. A row can recur before its pass ends, so the sample inspector counts an epoch as a new pass. |

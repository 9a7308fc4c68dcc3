# Automatic quotas

## Problem

With a `max_quota` of 32, six members supplied 192 samples per step. The noise floor is the noise of 1,024 samples, so their steps had 2.3 times
the noise that the learning rate assumes. Up to 128 members never filled the batch either, so every member that was not tiny sat at
the bound: verified sizes of 2,000 and 135,701 rows both got 32.

## Rule

`max_quota` now defaults to none. The batch is then 32 samples per member or the lowest floor, whichever is more, up to `target_batch_size`.
It is divided in proportion to the sizes, within these bounds:

| Bound | Reason |
| --- | --- |
| The equal share is at most a sixth of the floor. | A visit's floor is at least eight times its samples, so larger visits gain fewer members nothing against the noise. |
| It is at most a quarter of the median member's rows. | Otherwise a trial with small files repeats every row in every step. |
| A quota is at most three equal shares, but may always be 32. | The largest visit decides the length of a step. This leaves the quotas of 400 members as they were. |
| It is at most a quarter of the floor. | One noisy visit then at most doubles the variance of the noise. A protected node always has the rows for it. |
| An unverified size gets at most the equal share, as before. | Any proportion among unverified sizes pays for inflating one. |

Strict proportion cannot carry the floor. Beside eight members of 2,000 rows, one of 135,701 would supply 89% of the batch, and its floor would be seven batches.
It now gets 256 samples and the others 96, once its size is verified.

## Measurements

A local cluster of six members with 1,200, 1,200, 2,000, 2,000, 3,600 and 5,000 verified rows of CLINC150, the stand-in model and default settings,
until the pause. One seed, on a busy machine. The automatic quotas were 96, 96, 161, 161, 256 and 256.

| Disclosures | Best held-out loss (version), `max_quota = 32` | Automatic | Pause at step: 32 | Automatic |
| --- | --- | --- | --- | --- |
| All `members` | 0.657 (464) | 0.645 (176) | 801 | 400 |
| All `protected` | 0.732 (544) | 0.688 (127) | 912 | 448 |
| Two of each kind | 0.758 (496) | 0.707 (127) | 800 | 432 |

A step takes about twice as long and half as many are needed, so every run took 200 to 270 s. Noise costs 7 to 10% of the loss instead of 11 to 15%.

## Existing cooperatives

| Option | Problem |
| --- | --- |
| Grow the quotas of every record of version 5 | It overrides a `max_quota` that the operator chose. |
| Read a stored 32 as none | The upgrade would shift pay among members in the middle of a month, and the audit would need a rule per record version. |
| **Stored policies keep their number** | The operator of a small cooperative runs one command, which the changelog names. |

The recorded policy therefore selects the rule, in the audit and in the reference checker.

## The design in release 0.5.0

### Quotas

Your **quota** is the number of samples that you supply in each step. The step's samples are divided in proportion to the members' data, and where that is uneven among members of one size, the remaining samples rotate among them.
By default, a step has 32 samples per member, up to `target_batch_size`. In a small cooperative it grows to the samples of the [noise floor](../docs/privacy.md), which are 1,024 for the default models:

| Members | Samples per step | Equal share | Largest quota |
| --- | --- | --- | --- |
| 3 | 513 | 171 | 256 |
| 6 | 1,026 | 171 | 256 |
| 16 | 1,024 | 64 | 192 |
| 64 | 2,048 | 32 | 96 |
| 400 | 4,096 | 10 | 32 |

The equal share grows to at most a quarter of the median member's rows. A [`max_quota`](../docs/configuration.md#training-policy) in the policy replaces these rules by a fixed bound.
Three further limits apply:

- Until the operator has verified the size of your data, your quota is no larger than the equal share. A larger member therefore earns more only after [`member limit`](../docs/administration.md).
- If several nodes report the same rows, in any order, those rows count only for the node that reported them first. It stays the first if it sorts its rows, loses them for a while or is replaced by another node of its member,
  and if it keeps its files through a model change.
- A small dataset gets a small quota, so that its rows are used at most twice as often as a typical member's. If even the smallest quota would use them more often, your updates are discounted instead.

The first steps pay most, so a new cooperative waits until every member with an enrolled node has reported its size. It stops waiting once no further agent has connected for a minute. If the members will start further apart than that, the operator should pause training until all have connected.

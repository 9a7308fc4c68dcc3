# What a protected node receives

## Problem

A protected visit downloaded the weights and the optimizer's `scale` in float32, which is 1,127 KB for the stand-in, and 572 KB for each skill. A worker built, encoded and encrypted each request in turn, and only after
all probes were evaluated. In [the trace](step-timeline.md) half of the requests left after 143 ms, and a cable link needed another 136 ms for one.
The node evaluates its member's rules, so it needs the exact weights, and the 8-bit weights of a consenting visit are no option.

## The weights

Every noisy update of a step is a multiple of one unit, and their sum has a deviation of about 1,000 units. Its entropy is 12 bits, or 211 KB, which is the roofline.

| Encoding of one step | KB | Why not, or why |
| --- | --- | --- |
| `int16` units, with a list of outliers | 282 | Needs a second format for a step that also applied other updates |
| A fixed number of bit planes, with outliers | 229, calculated | The same, and more code |
| Byte planes of the units, compressed by Zstandard | 212 | Chosen |
| The same in a step whose sum is on no grid | 400 | Four more planes hold the difference between the bits of the weight and of the prediction. They are empty otherwise. |

So one format is exact for any two models, and the unit only decides its size. Encoding takes 0.8 ms per step and worker, and decoding 0.3 ms with warm caches and 1.0 ms in a cluster.
A step with consenting members misses the aim of 16 bits, and has 22. Rounding their updates to the unit would put a second discontinuous rounding behind the 8-bit one in every checker, and rounding only the sum
would change the model by more than the applied updates. The 190 KB take 15 ms at 100 Mbit/s, which a member with skill rules spends waiting for its probes anyway, so neither was built.
`zstandard` is a new dependency. PyArrow has the same codec, but importing it costs each agent 5 MiB of private memory and starts threads before the fork.

The second moment follows from two consecutive weights and five numbers, in correctly rounded operations, so the node derives it in the same pass. Sending a rounded `scale` instead would need no state,
but it would add 141 KB to each visit and change the optimizer.

## Which copy a node has

A model is named by a checksum of its weights and second moment, not by its version. So a copy stays valid in a new epoch, after a step without updates and after a restore, with no rule for any of them.
The node verifies the checksum before every use (0.26 ms with cold caches). Without that check, 7 of 8 simulator seeds committed a wrong update, because the simulator damages 3% of the copies.

The worker remembers for each session what it has sent, and the node keeps the result of its last delta and the uncommitted ancestors. That belief is wrong only if another worker has visited the node, or a copy is damaged.
The node then answers `InputsMissing`, and the worker repeats the request once with the whole model. An acknowledgement of each delta would have cost a message and a wake-up per visit.

| Situation | The node receives | On the step's critical path |
| --- | --- | --- |
| Visited in the previous step, also if vetoed or late | One delta | Its part that outlasts the probes' evaluation |
| A period of up to 4, or a few missed steps | Each delta; all but the last one step ahead | The same |
| A longer period, or the change of node after 16 visits | The whole model one step ahead, and one delta | The same |
| A new epoch that aborted at most four steps that the node has seen, or [a move to another worker](machine-failures.md) | Nothing, or one delta | The same |
| A hedge, a new session, or a worker that has just joined | The whole model | All of it |

Keeping a second node current would remove the hedge's transfer, but doubles the deltas for an event that concerns about 1% of the visits.

A link-bound visit starts with a ping, whose missing answer triggers an early hedge. Behind the model, that ping would be late by the transfer, so it now precedes the model.

## Probe gradients

A rule needs only the gradient's product with the update. That is about `norm / 375` for the stand-in, because the update is mostly noise, so a worst-case bound on an 8-bit rounding would exceed it in every visit.
The bound has to be probabilistic. Within the bound the node computes the float64 gradient, which takes 15 to 38 ms.

| Encoding | KB | Bound, in deviations of the product | Fallbacks, calculated |
| --- | --- | --- | --- |
| 8 bits with a scale per block, stochastic rounding | 150 | 0.1 | 8% |
| The same with subtractive dither | 150 | 0.06 | 4.5% |
| One level for the whole vector, subtractive dither, byte planes | 147 | 0.017 | 1.4% |

Measured gradients have a mean magnitude of half their root mean square and elements of 37 to 69 times that, so an entropy coder gains more than scales per block. Subtracting the dither makes the error uniform,
which lowers the bound for a probability of 1e-18 from 4.6 levels to 2.65. If a probe's pass is long for the model's size, as with MiniLM, the level is 256 times finer and the gradient has about 14 bits.

## Dispatch

On 32 cores, the first version left the median request at 89 ms and the last at 151 ms, although the probes were evaluated after 29 ms. The worker is one thread, and did everything for all members in phases.

| Cause | Change |
| --- | --- |
| A coordinator sent all its models before its event loop submitted the probes' jobs | It yields between members. On 4 cores the jobs start after 16 ms instead of 43. |
| Every request waited for all models and all probes | One pass, slowest member first: a member whose probes are there starts, and any other receives the model and waits. The deadline counts from the last probe. |
| Each worker encoded each skill's gradient, which took 2 ms under a profiler | One job on a scorer encodes it for the host. |
| Pongs waited in their sockets during the dispatch, which raised the threshold of later hedges | That wait is subtracted. Its gain was not measured. |

## Measurements

Four cores of a shared machine, old and new alternately, three seeds, all runs valid. The service's fixed work saturates those cores and the machine's speed varied by a fifth,
so the rates show no gain that exceeds their noise. The custodian's CPU time, which these changes do not affect, shows that variation.

50 members with 250 nodes on the links of `protected-internet.toml`, two skills, 20 s:

| | Before | Deltas, rounded probes and the model sent ahead |
| --- | --- | --- |
| KB downloaded per visit, with 0.9 skills | 1,647; 1,631; 1,656 | 416; 400; 417 |
| Steps per second | 1.90; 1.75; 1.70 | 1.70; 1.80; 1.95 |
| CPU ms per step: agents | 483; 553; 546 | 637; 618; 533 |
| Workers | 286; 334; 333 | 270; 277; 233 |
| Custodian | 78; 88; 87 | 96; 96; 81 |

So the deltas save the links three quarters of their bytes, and the workers a fifth of their time, but the nodes nothing: decoding costs them what TLS did.

72 members with 144 nodes on loopback, eight skills, 15 s:

| | Phases | One pass | One pass, and probes encoded per host |
| --- | --- | --- | --- |
| Steps per second | 1.20; 1.27; 1.87 | 1.33; 1.67; 1.67 | 0.93 (beside unit tests); 2.13; 2.00 |
| CPU ms per step: workers | 372; 299; 345 | 370; 327; 326 | 351; 292; 288 |
| Custodian | 131; 109; 127 | 130; 122; 112 | 129; 113; 106 |

A node's 13.4 ms per visit on links were then: its gradient 2.1, first checks of a probe 1.5, update and noise 1.3, the delta 1.0, measured rules 0.9, decoding probes 0.6, `scale` 0.55, the checksum 0.26 and the mask 0.27.
The profile guard and the visit log took 0.16 each, and the benchmark's byte counting at most 0.36. So the probe checks explain most of the growth since 0.4.0, and nearly all of them are first uses, which a long run amortizes.

Agents had 37.7 MiB each after 45 s, because a cache kept the float64 buffers of every probe that a node had ever checked. They keep only the current probes now, and had 31.8 MiB after 60 s.

## Tried or considered without gain

- Applying a delta only when its request arrives, with warm caches: 0.15 ms of 5.4 in a test with 40 nodes in one process, which does not repay the sharing between threads.
- Receiving into uninitialized memory: 5 microseconds per 256 KB, and more time for small frames.
- Preparing masks or noise on an idle node was not built. It would add a wake-up and keep 1 MB per node, to move about 1 ms.
- Checking a new probe after the reply would take up to 38 ms off a node's first visit. It was rejected, because a service that is always wrong would then get one update from each node.

## The design in release 0.5.0

### What a node receives

A node evaluates rules at the exact weights, so it keeps the model and the optimizer's second moment in memory. Each step reaches it as a lossless **delta**, from which it derives both, bit for bit.
It verifies a checksum of its copy before every visit. If the copy is outdated or damaged, it sends nothing about its data, and the worker repeats the request once with the whole model.

| Message | Bits per parameter | Sent |
| --- | --- | --- |
| Delta | About 12, or 22 if the step applied an update that is no multiple of [`step_unit`](16-bit-shares.md#the-rounding-and-the-mask) | For each step since the node's last visit |
| Whole model | 64 | To a node without a recent copy, or if that is smaller than the deltas |
| A probe's gradient | About 8.4, or 14 if evaluating the probe takes long | In each visit, for each skill in the member's rules |
| A probe's samples | | Once, until the member's rules or its worker change |

The model leaves while the service still evaluates the probes, and a visit waits only for those of its own member. A member with a [period](../docs/pay.md#distant-and-slow-members), or one that is about to change its node, receives it one step ahead, so its visit waits for only one delta.
A node also keeps up to four uncommitted versions, so a failover or a move to another worker rarely needs the whole model.

A probe's gradient is rounded, with a bound on the error of the [directional gain](visit-types.md#the-filter). If a rule's limit is within that bound, the node computes the gradient itself in float64.
The verdict is therefore exact, but the recorded measurement of a veto can differ by that bound, which `entry verify` allows for.

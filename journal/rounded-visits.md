# 8-bit visits

## Problem

A consenting visit moved 204 KB down and 202 KB up, or 766 KB if it was local. TLS, copies and the operating system took a quarter of the agents' and the workers' CPU time.
A prototype sent 8 bits, but recorded nothing. Its benchmark replayed the system's own passes, and accepted an update within 25% of the exact one.

## The codec

| Decision | Reason |
| --- | --- |
| A float32 unit per 64 elements, within one tensor | A bias beside a matrix can be orders of magnitude smaller. A 16-bit unit would save 3%, but one rounding difference in it would change a whole block. |
| Random rounding from a hash of the seed and the index | It is unbiased, needs no stored state, and keeps zeros. Subtracting the offset again would halve the variance, but would not keep zeros. |
| One rounding of the weights per step | A worker encodes them once. |
| The gradient's seed is the visit's dropout seed | Hashing it once more took 28 µs of a cold agent. |
| The entry records whether the visit was split or local | The worker's trunk is exact and the node's is rounded, so the cut gradients differ. |
| A stored policy reads as `"float32"` | An upgrade does not change what a cooperative agreed on. We first missed the pending events of an export, and an audit across the upgrade then failed. |
| The signed entry digest omits the codec | Its layout is fixed, and a wrong codec can only make a verification fail. |

Rounding changes the gradient by 0.3 to 0.7% of its norm for the stand-in, by 0.3 to 0.4% for MiniLM, and by 5.5% for the convolutional example, which has a max-pool.

| Steps to a loss of 0.25, batch of 320 in one process, three seeds | Float32 | 8 bits |
| --- | --- | --- |
| Stand-in | 112, 120, 121 | 112, 119, 121 |
| Convolutional example | 88, 82, 80 | 88, 82, 80 |

`experiments.pay` ran 32 members for 500 steps with each codec and one seed. The detected fractions are those from step 100 on.

| Member | Detected, float32 | 8 bits | Pay in steps 250 to 500, float32 | 8 bits |
| --- | --- | --- | --- | --- |
| Repeats 61 rows | 100% | 100% | 6% | 5% |
| Repeats 997 rows | 78.0% | 77.8% | 35% | 39% |
| Has rows of the validation pool | 17.8% | 17.5% | 86% | 87% |
| Noisy labels, as the estimated wrong share | 64.4% | 64.4% | 38% | 40% |
| Random labels | 104% | 105% | 3% | 3% |
| Scales its gradient by 1,000 | | | 2% | 1% |
| Honest | 0% | 0% | 100% | 100% |

With either codec, no copy was found between the two members with one large dataset, so that run says nothing about copies. They are found by the same index as repeats and pool rows.

## Elements on a boundary

The checker rounds the float32 weights in its own code, bit for bit. It computes the gradient in float64, so a few elements per visit get the other level.
They move an update by 2e-5 to 4e-5 of its norm on average and by up to 1.5e-4, which exceeds the model's tolerance.

| Option | Result |
| --- | --- |
| Add the rounding noise to every tolerance | Rejected: 5e-3 of the norm, or 50 times the model's tolerance. |
| Replay the system's float32 passes to find the levels | Rejected: they differ between processors and backends, and the check would not be independent. |
| Find the levels from the fingerprint | Rejected: four sums cannot identify a subset of 50 candidates. |
| **Accept either level within float32 error of a boundary** | That concerns about 50 of 50,000 elements. The remaining error is that of float32, at most 4e-6. |

The model check selects, element by element, the other levels that reduce its residual. A score, gain or measurement must be within its unchanged tolerance of a value between the two extreme selections.
The effect of a level is computed from the slope at the updated model. We first used the slope at the parent, which rejected a correct score in a run with six members, whose updates are large.
The margin is 2^-18 of a block's largest element. With 2^-19, a trained model still had 8e-5 unexplained differences per visit that were large enough to matter, and with 2^-18 it had 3e-7.
An independent review (by a model) measured what that interval adds to a protected score's tolerance: 3e-6 at the median of 177 scores and 1.4e-5 at most, while their errors were at most 3.1e-7.
The goal is 1e-6, so that was too wide. A protected score may now use only the other levels that the committed model shows, and those at which two members' levels could cancel.
`entry verify` rounds three times, with the boundaries shifted either way. If its verdict differs from the entry's, it tries the roundings that are extreme for each rule.
The simulator's backend computes in float64 between float32 tensors, so its reference finds the exact levels.

## CPU time

`guildhall bench` ran 72 members with 360 agents and a batch of 737 for 15 s on four cores, with AVX2 code. Each row adds one change, the four alternated three times, and all runs were valid.
Other jobs loaded the same cores, so the scorers, whose code is the same in all rows, are the control.

| CPU ms per step | Agents | Workers | Scorers | KB down, up |
| --- | --- | --- | --- | --- |
| Float32, split | 428, 362, 365 | 304, 252, 272 | 318, 277, 300 | 204, 202 |
| 8 bits, split | 390, 302, 320 | 251, 194, 197 | 330, 277, 275 | 57, 56 |
| 8 bits, local | 333, 270, 262 | 255, 197, 195 | 321, 253, 247 | 150, 56 |
| Reused buffers | 362, 275, 291 | 269, 201, 208 | 347, 263, 276 | 150, 56 |

Relative to the scorers, 8 bits save 11% of the agents and 21% of the workers. One round trip saves 8% of the agents, but adds 8% to the workers, and moves 82% more bytes.
**It is therefore close to even for a trunk of 90,000 parameters**, and nearby nodes use it only up to 131,072. The reused buffers are within the noise here. Alternating in one process with cold caches, they saved 100 to 225 µs of 1,760 to 2,340.

**The goal of twice the rate is missed.** On 32 threads of Zen 3, the reference workload ran at 7.83, 7.80 and 8.10 steps/s with all changes of the release, and 0.4.0 at 6.27, 6.67 and 6.63. They needed 66, 72 and 69 steps to the loss target, and 0.4.0 needed 72, 70 and 71.
One later run needed 89 steps against 68, with different seeds. With equal seeds 1 to 12, `experiments.train` on the reference workload needed 63 to 76 steps, with a mean of 68.8, and 0.4.0 needed 66 to 77, with 70.6.
That trainer has the codec, the label smoothing and the initial moment, but no stragglers, so none of the three costs steps. The run of 89 steps was not reproduced.
An earlier commit ran at 7.1 with 11 workers, and at 7.2 with 16, for a quarter more worker CPU time.
That host computes 44 GFLOP/s per thread, so a visit's passes need about 2 ms of its 3.0, and twice the rate would leave a visit about 2 ms in all. The rest is spread thinly:

| Part of a worker's CPU time | % | Part of an agent's local visit, with AVX-512 | µs |
| --- | --- | --- | --- |
| Building, testing and adding updates | 30 | The compiled passes | 1,610 |
| Trunk passes | 11 | Preparing their arrays, before the buffers were reused | 320 |
| Encoding, encrypting and sending requests | 13 | Decoding and rounding | 320 |
| Choosing nodes, before their order was cached | 10 | Receiving, decrypting and idle wake-ups | 660 |
| Receiving replies, and their state | 13 | Sending, with the consent check | 370 |
| The coordinator's work, uploads and heartbeats | 23 | Samples, log and other checks | 390 |

A local visit executes 234 distinct Python lines between the request and the reply. With cold caches, none takes more than 40 µs unless it calls a kernel.

Not built: batching the trunk passes of several members, which gained 0.4% [earlier](visit-cost.md), and rounding consenting updates to the grid of protected ones. The latter would shrink a mixed step's [model delta](model-deltas.md), but adds a second rounding to every recomputation.

## A protected node's first visit

The warm-up ran a consenting visit even on a protected node. Its first real visit then faulted in 2,100 pages and took 31 ms instead of 8, and a member changes its node every 16 visits.
The warm-up now runs a whole protected visit under a discarded custodian key. In a cluster of 48 protected members, a first visit without rules then had 160 faults and took 16 ms, including the heartbeats before it. Memory stayed at 29 MiB per agent.
The cost moves to the start, about 40 ms per agent. Each variant ran once.

## The design in release 0.5.0

### Rounding

With the default policy, `visit_codec = "int8"`, the weights and the gradient of a visit to a node that is not protected have 8 bits per element. `visit_codec = "float32"` is lossless, and moves four times the bytes.
The rounding precedes the update, so the rules and the score apply to the rounded gradient, at the exact weights.

| `codec` of the path | The node receives | The worker |
| --- | --- | --- |
| `float32` | Exact weights | Receives the exact gradient |
| `int8_split` | The encoder's weights, rounded | Receives the encoder's gradient, rounded, and computes the trunk's at the exact weights |
| `int8_local` | All weights, rounded | The same. With an unlabelled sample, it receives the whole gradient, rounded |
| `int16_shares` | Exact weights | Receives a [share](16-bit-shares.md#the-rounding-and-the-mask) of a protected node's update |

In 8 bits, each tensor is divided into blocks of 64 elements. A block is sent as a float32 `unit`, and its element with index `i` in the parameter vector as an 8-bit `level`, which stands for `level * unit`:

```text
unit   = max(largest magnitude in the block, 1e-30) / 126.5
x      = (i + seed) * 0x9E3779B1, modulo 2^32
y      = (x xor (x >> 15)) * 0x6A09E667, modulo 2^32
level  = floor(value * (1 / unit) + ((y >> 16) + 0.5) / 65536), in float32
```

The expectation of a rounded value is the value itself. The weights' seed follows from the cooperative's seed and the step, and the gradient's also from the member.
Another processor can give the other level to an element that is within float32 error of a boundary. `entry verify` and the benchmark accept either level for exactly those elements.

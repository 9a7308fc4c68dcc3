# The CPU time of a visit

## Problem

A step on one machine is bound by CPU time. With 400 visits of about 10 samples, agents used 1.37 CPU seconds per step and
workers 1.18. Twice the step rate allows 0.75 and 0.55. Each process wakes with cold caches, so a warm loop predicts little.

## Result

The cluster figures come from `guildhall bench` with 80 members, 400 agents, `target_batch_size = 820`, two workers and sampled
scoring, on six cores with AVX-512. Each run lasted 12 s and was valid. Other jobs shared the machine, and at times those cores.

| CPU seconds per step, three alternating runs | Agents | Workers | Scorers, as a control |
| --- | --- | --- | --- |
| Before (888aca5) | 0.274, 0.270, 0.273 | 0.192, 0.199, 0.187 | 0.238, 0.256, 0.222 |
| After (e2e52b6) | 0.183, 0.231, 0.173 | 0.144, 0.180, 0.133 | 0.211, 0.272, 0.212 |

The medians fell by 33% and 25%. Times five, they are 0.92 and 0.72 s, so **both budgets are missed**, by about a quarter.
The second figure counts the host coordinator's fixed work five times. No cluster ran with AVX2.

## Each change by itself

Equal cluster runs differ by up to 30%, which hides any one change. The agent's passes were therefore also timed in six concurrent
processes, one per commit, that overwrote 40 MB before each request. That omits TLS and the event loop. Two runs each:

| Change | AVX-512 | AVX2 |
| --- | --- | --- |
| Microseconds per visit before | 2,003, 1,767 | 2,716, 2,633 |
| cffi instead of ctypes, and fewer NumPy calls | -7%, -12% | -6%, -6% |
| Saving the forward pass's products, 77 KB per sample | -1%, -1% | -6%, -8% |
| Transposing with shuffles, and merging equal kernels | -5%, -3% | -6%, -4% |
| Folding the first layer norm into the next linear layer | -2%, -2% | 0%, -2% |
| The slope of GELU as one rational function, with an error of 2e-7 | -2%, -7% | -4%, -5% |
| Microseconds per visit after | 1,673, 1,355 | 2,156, 2,021 |

The other changes have one cluster run each, given as the ratio to the scorers' CPU time, which they do not affect. Differences
under 8% are noise. The last column is the gain in earlier paired runs of a prototype.

| After this change | Agents | Workers | Prototype |
| --- | --- | --- | --- |
| The first three changes above | 1.08 | 0.81 | |
| The trunk's gradient stays as factors until the update is built | 1.00 | 0.70 | Workers -11% |
| The agent replies in its receive callback | 0.88 | 0.69 | Agents -10% |
| Sketches per shard, and cheaper slots | 0.94 | 0.71 | Workers -8%, with changes to the former scheduler |
| An idle agent wakes less often | 0.95 | 0.71 | |
| An update takes two passes instead of four, and entries are filled by column | 0.84 | 0.63 | |
| TLS decrypts into the frame's buffer (0.87 and 0.66 at its parent commit) | 0.86 | 0.64 | |

Five more variants were switched at random per step in one run of 533 steps. The standard error of each effect on the workers is 0.9%.

| Variant | Workers | Decision |
| --- | --- | --- |
| A higher threshold for collecting young objects (50,000) | -1.8% | Kept, at 10,000 |
| Creating all forward requests before sending the first | -2.1% | Rejected: the wait to be sent would count as a member's round trip |
| Elapsed time instead of a system call to time the trunk | -1.1% | Rejected: within the noise |
| The trunk's passes of one poll back to back | -0.4% | Rejected |
| Receive buffers that are not zeroed | +1.1% | Rejected |

## Large visits

A distant member's visit can have over 1,000 samples. From 160 to 5,120 samples, a local visit takes 74 to 84 microseconds per
sample and the trunk 11 to 14, and their memory is linear: 1.6 and 7.3 MiB at 1,280 samples. Nothing is compiled during a visit.
A split visit saves at most 8 MiB between its passes, and repeats the forward pass for the other samples.

## What failed

- **Reading the saved products ahead.** A cold backward pass takes 800 microseconds, and a warm one 510. We blamed the saved products,
  but streaming them into the cache first took 87 and saved 37. The code and the other buffers are cold too.
- **Aligning the weights to a cache line** gained 1% with AVX-512 and 3% with AVX2 in the passes, which is under 1% of an agent.
- **Hand-written kernels that fuse scaling, norms, the sum and the fingerprint** gained 2% of a worker in the prototype, for 170 lines.
- Two ideas were only estimated, at 1% of a worker or less each: encoding the weights once per step, since TLS must copy them for
  each connection anyway, and computing the step's scale once per host.

## What remains

Shares of CPU time at 0ebaec7, from `perf`:

| | Compiled passes | Python | Kernel | TLS | Copies and `malloc` | NumPy and BLAS |
| --- | --- | --- | --- | --- | --- | --- |
| Agents | 34% | 24% | 14% | 11% | 8% | 4% |
| Workers | 7% | 36% | 14% | 14% | 10% | 13% |

The large matrix products run at about 200 GFLOP/s with AVX-512 and 100 with AVX2 when warm. The Python time is spread over dozens of
functions. The kernel, TLS and copies take a third of both roles, and much of that is proportional to a visit's 400 KB, so halving
those bytes is the largest remaining change.

## A second pass, with AVX2 code

A system-wide profile of 150 members with AVX2 code on Zen 5 put 78% of the scorers and 47% of the agents in compiled passes.
AES-GCM took 7% of the agents and 13% of the workers, and page faults at most 1% of any role after the first 30 steps.
Outside the passes and the connections, no function of a worker took more than about 5%.

The table gives the change in the time of a warm pass. Except for GELU, whose figures are minimums of separate runs, the variants
alternated in one process, and equal variants differed by about 1%. **Nothing was measured on Zen 3.**

| Change | Agent's passes | Probe gradient | Score on 4 samples | Float32 loss | Draw's gradient |
| --- | --- | --- | --- | --- | --- |
| Float64 GELU and its slope as the 16th power of a rational function | | -30% | -16% | | |
| Elementwise operators interleaved over six points instead of four | 0% | 0% | -14% | 0% | |
| A smaller last tile instead of an overlapping one | -1% to -3% | -1% | -1% | -1% | -3% |
| A broadcast costs as much as a load in the choice of a tile | -1% to -2% | 0% | 0% | 0% | 0% |
| Four adjacent elements summed over the lanes together | | -4% | | | -7% |
| The agent's copy of the weights aligned to a cache line | -3% | | | | |

With AVX-512 code, the smaller last tile slows a score on 4 samples by 4%, and the shared sums gain 5% and 8%.

Three pairs of clusters with 80 members then ran for 15 s, both of a pair at the same time on the same 12 cores. All were valid.

| CPU seconds per step | Agents | Workers, as a control | Scorers |
| --- | --- | --- | --- |
| Before (61c7715) | 0.398, 0.338, 0.343 | 0.247, 0.216, 0.217 | 0.537, 0.467, 0.481 |
| After (0fc9851) | 0.377, 0.328, 0.325 | 0.245, 0.206, 0.203 | 0.483, 0.411, 0.415 |

The scorers fell by 10 to 14% and the agents by 3 to 5%, but the unchanged workers also fell by 1 to 6%, so the agents' gain is
within the noise. Probes have a larger share with 80 members than with 400. We estimate 5% of a whole step, where 20% was needed.
Direct scoring gained about 1%: on Zen 3, two threads of a core already run its pass [at the FMA rate](avx2-kernels.md).

| What lost | Result |
| --- | --- |
| Transparent huge pages for every heap | 6 to 11% more CPU time in one pair of clusters, and 100 MiB more per worker |
| AES-128 instead of AES-256 | 9% faster in `openssl speed`, or 0.5% of a step. Python cannot select a TLS 1.3 cipher |
| Padding the rows of one sample's buffers | No gain on Zen 5, whose L1 cache has 12 ways |
| One sample at a time in loss gradients | +1% in float64 and -4% in float32, before the lanes' sums were shared |
| Samples as lanes in a score on 4 samples | -3% on AVX2; AVX-512 would leave half of the lanes empty |
| A separate kernel for a long function of a product | The same gain as interleaving six points, with more code |
| Aligning a score's weights, or adding its update with mixed types | -1% and +12% |
| Unrolling eight times | No gain |

These are each worth under 0.5% of a step by our estimate, and were not built: unfolding the first layer norm's gradient once per
visit instead of once per sample, partial sums of 256 terms in a visit, reusing an update's norm in its rules, caching a member's
order of nodes, and a cheaper check of the agent's configuration file.

# Cheaper products for a pretrained encoder

## Problem

Both MiniLM workloads should run at 1.5 times the rate of 0.4.0. Padding is already skipped, frozen weights get no gradient, and scorers cache the frozen layers.
A *pass* below is one layer on one sample of 19 tokens, or 67 MFLOP, and a float64 pass counts twice.

| Work of a step of `minilm.toml` | Thousand passes |
| --- | --- |
| Visits | 36 |
| About 130 measured rules | 25 |
| The draw | 9 |
| Probes | 7 |
| Scores | 5 |
| Frozen layers that a scorer has not cached yet, in the first 20 steps; the held-out loss | 5 |

That is 5.8 TFLOP. With all 32 virtual cores of a Zen 3 machine busy, a visit of 5.9 GFLOP takes 103 ms, of which the products with frozen weights are about four fifths. They thus run at about 70 GFLOP/s.
The roofline is 2.6 s per step for the products alone and 3.2 s for whole passes; 0.4.0 took about 4.5 s. So 1.5 times its rate needs fewer or cheaper multiplications. **We found none that can be verified.**

## Options for the products

Milliseconds for a visit of 10 samples, and the error of its gradient relative to the norm.

| Product | Zen 3, one core | Zen 3, all cores, three runs | Ice Lake | Error | Code |
| --- | --- | --- | --- | --- | --- |
| **Plain float32** | 68 | 105, 104, 101 | 59 | 4e-7 to 1e-6 | |
| Winograd's inner product | | 110, 111, 108 | 8 to 31% more | 1.5 times that | `experiments/encoder_products.py` at cf89c0ed |
| 16-bit integers | 49 | | 41 | 9e-4 | `experiments/encoder_precision.py` at a90cdf79 |
| bfloat16 on oneDNN | No such instructions | | 233, emulated | 9e-3 | The same |

### Lower precision

The integer product scales each row and column to a norm at which no dot product can overflow 32 bits. It needs only AVX2, and is twice as fast as float32 with VNNI.
bfloat16 was [measured at speed only later](#after-the-changes-to-the-deadline), because neither machine has AVX512-BF16 or AMX. Its error is ten times that of the integers.

**Both fail on verification.** A rounding inside the network is discontinuous. Inputs that differ by 1e-7 round differently in one element of 4,000, which changes the next layer's inputs by 1e-5,
and after three products two implementations are as far apart as either is from float32. So the independent checker cannot repeat the visit. An error of 1e-3 then changes a tenth of a visit's 8-bit levels,
and by our estimate moves a protected score by 1e-6, five times its tolerance. We considered three ways around that:

| Way | Why not |
| --- | --- |
| Wider tolerances for these entries | By our estimate, the checker could not confirm one verdict in 25. |
| The checker takes the gradient from the product's kernels, and compares it with its own to 3e-3 | It is no longer independent, and a member on another processor still needs wide tolerances. |
| Everything between the products in float64, so that roundings repeat | The other kernels then cost most of what the products save, and a split visit's trunk would need float64 too. |

Integer visits would make a step about 1.15 times as fast, which does not justify any of these.

### Winograd's inner product

AMD processors have two adders beside their two FMA units. The identity `a*v + b*w = (a + w) * (b + v) - a*b - v*w`, applied to two of every three terms, occupies all four, so the bound is 1.5 times the plain rate.
Its results differ only by rounding once rows and columns are scaled to one magnitude, and scaled runs of both workloads were valid with it.

**A wrong measurement:** a microbenchmark on Zen 3 gave 56 GFLOP/s per core against 44 for the plain product, so we built it. Whole visits were then 6% slower.
The plain product reaches about 70 there. In the microbenchmark, it alone allocated its output in each call, without the allocator's settings, so page faults are the likely cause.

## Rules

A measured rule costs one float32 pass over the probe. With 42 updates at steps 4, 10 and 16 of the workload's model, no sample had to be repeated in float64.

| Quantity, in units of loss | Step 4 | Step 16 |
| --- | --- | --- |
| Median distance of the directional gain from the limit | 1.9e-4 | 1.1e-3 |
| Largest difference between the measured and the directional gain | 1.1e-4 | 2.3e-4 |
| The margin of a float32 pass | 5.6e-6 | 7.8e-6 |
| The same margin for an integer pass; its actual error | 7.7e-3; 1e-5 | 6.7e-3; 7e-5 |

So an integer pass could decide almost no rule within that margin, and the remainder is too large to skip the pass without a bound on it, which we did not find.
Integer products of the differences from the parent's activations would be accurate enough. They need 88 MB of activations per probe, and save nothing on a protected node, which has one update per parent.

A protected node [recomputes a new probe](sampled-probe-checks.md) in float64, which takes as long as 14 visits. In a benchmark, all nodes do that on the same cores in its first steps.
A float32 comparison would take a quarter of the time, but miss a false loss below 1e-6, so the check stayed.

## Smaller changes

CPU time on a busy Ice Lake machine, old and new alternately.

| Change | Effect | Outcome |
| --- | --- | --- |
| A softmax with one lane per query | Attention takes 2.6 instead of 3.1 ms of a 95 ms visit | Kept, and it is shorter |
| The periodic comparison with eager execution uses 2 samples instead of 8 | 0.28 instead of 0.67 times a probe's float64 gradient | Kept |
| A kernel for the adapters' products instead of NumPy | 5.4 ms for what took 2.5 to 5 | Dropped |
| Large visits in chunks of 384 tokens | 282 against 285 ms | Dropped |
| One cache of frozen layers per host | Calculated: 4% of the first 20 steps, and nothing later | Not built |
| Caching the first adapted layer's frozen projections | Calculated: 3%, for four times the cache | Not built |

## At full size

Release 0.4.0 and commit fbe31857 ran each workload once, for 45 s on 32 Zen 3 threads, without the recomputation. That is 8 to 11 steps, where the benchmark asks for 20, so one step changes a rate by a tenth.

| | `minilm.toml`: 0.4.0 | fbe31857 | `protected-minilm.toml`: 0.4.0 | fbe31857 |
| --- | --- | --- | --- | --- |
| Steps per second | 0.24 | 0.18 | 0.24 | 0.22 |
| CPU seconds per step: agents, scorers, workers | 51, 49, 3.3 | 55, 50, 3.7 | 69, 29, 3.7 | 70, 30, 3.5 |
| Applied samples per step | 1,928 | 1,852 | 1,907 | 2,176 |
| Longest commit gap, s | 8.8 | 14.1 | 5.9 | 8.8 |
| Read p99, ms | 183 | 1,603 | 66 | 63 |
| Healthy members below 95% of the steps | At least 2 | 1 | At least 2 | 1 |
| Seconds that the cores waited for the host | 7 | 181 | 5 | 11 |

**Neither workload is faster, and all four runs were invalid.** The CPU time is unchanged, and bounds a step at 3.3 s. A quarter of the cores or more were idle.
In each run of fbe31857, one member missed one step, which a run of 20 steps would have allowed. The second column is from a disturbed host.

That commit ran the workers and scorers at [the agents' niceness](dispatch-order.md#the-kernels-scheduler). A step's draw then competes with 400 long visits, so a host with so few agents no longer does that. The workloads were not run again.

## After the changes to the deadline

The missed steps and much of the idle time came from [the deadline](step-deadline.md#long-visits). Each workload ran once more with its first three changes, for 65 s on 32 Zen 3 threads with traced processes.
The cores waited 19 s for the host in both runs together. **Both runs were valid,** but had only 15 and 14 steps and skipped the recomputation. A protected run of 24 members passed that too.

| | `minilm.toml` | `protected-minilm.toml` |
| --- | --- | --- |
| Steps per second, and the ratio to 0.4.0's earlier 0.24 | 0.231, **0.96** | 0.215, **0.90** |
| Applied samples per step | 1,961 | 1,876 |
| CPU seconds per step: agents, scorers, workers | 56, 55, 4.9 | 64, 30, 4.1 |
| The scorers' rules, probes, draw, scores and held-out loss | 15.5, 14.2, 12.9, 6.1, 2.8 | 0, 13.5, 10.7, 0, 2.5 |
| The nodes' checks of probes | | 5 |
| Idle CPU seconds in the median step | 11 of 138 | 40 of 145 |
| Step with no idle core, s; the target is 2.8 | 3.6 | 3.1 |
| Read p99, ms | **1,438** | **981** |

**The target of 1.5 times is missed, and the cores could not reach it even if none idled.** A visit spends 81% of its time in the products, and 0.4.0 does the same arithmetic.
The consenting steps fell from 4.6 to 3.6 s within the run. The scorers' time fell too, from about 65 to 45 s, probably as each filled its own cache of frozen layers.
In half of the protected steps, the last visit had waited for a [check of a probe](sampled-probe-checks.md#choice), and most of the others waited a second for a stopped node.

Two later changes address those waits: checks in parts, and the deadline's fourth change. By the traces they save up to 0.3 s of a consenting step and 1 s of a protected one, which is not measured here.
The long reads were not traced. Runs of 24 and 50 members on four cores had 44 and 89 ms.

| Further design | Result |
| --- | --- |
| bfloat16 on Zen 4, whose instructions the earlier machines lacked | oneDNN multiplies at 144 GFLOP/s, against 64 in float32 and about 90 for our kernel. Visits would take 30% less, which is 13% of a step, and [could not be verified](#lower-precision). |
| One cache of frozen layers per host | Calculated: about 5 of the probes' 14 s in the first 20 steps, and nothing after 100. Not built. |
| The draw at idle priority, to fill the end of a step | Calculated: at most 8%, because jobs that are still unfinished then run twice. Not built. |

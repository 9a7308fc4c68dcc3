# Measurements for release 0.3

Every run of these benchmarks, each on one machine, including the invalid and the failed runs.

## Method

Each benchmark had its own virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else. Runs of the old and the new commit alternated, each with a new seed.
The timed interval was 40 s unless noted. Every workload had `recomputed_step_count = 1`, to save time.

"Target" is the seconds to the loss target. "CPU" is the CPU seconds per step of agents, workers, scorers and all other roles together.
"Steal" is the seconds that the machine's cores waited for their host, summed over a round, which is all the runs of one commit with the same round number.

## Other models and more skills

AVX2, commit 382260b against 0.2.0 (97bd8c8). The steal was 48, 40 and 19 s in the rounds of 0.2.0, and 25, 7 and 24 s in those of 382260b.

| Workload | Commit | Round | Valid | Steps/s | Applied | Target, s | Read p99, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `many-skills.toml` | 97bd8c8 | 1 | yes | 2.90 | 235 | 26.0 | 80 | 1.87, 1.52, 5.74, 0.52 |
| | | 2 | yes | 2.87 | 233 | 23.2 | 89 | 1.93, 1.58, 5.73, 0.55 |
| | | 3 | yes | 3.12 | 231 | 24.2 | 60 | 1.75, 1.42, 5.19, 0.46 |
| | 382260b | 1 | yes | 3.65 | 227 | 20.5 | 79 | 1.59, 1.13, 4.24, 0.45 |
| | | 2 | yes | 4.00 | 226 | 15.4 | 68 | 1.49, 1.05, 3.97, 0.38 |
| | | 3 | yes | 3.90 | 227 | 19.7 | 75 | 1.51, 1.06, 4.06, 0.40 |
| `convolutional.toml` | 97bd8c8 | 1 | yes | 9.07 | 245 | 6.4 | 48 | 0.95, 0.83, 0.76, 0.20 |
| | | 2 | yes | 9.52 | 241 | 5.4 | 43 | 0.94, 0.83, 0.73, 0.20 |
| | | 3 | yes | 9.83 | 243 | 5.9 | 41 | 0.91, 0.80, 0.72, 0.18 |
| | 382260b | 1 | yes | 12.67 | 241 | 4.0 | 34 | 0.75, 0.56, 0.42, 0.15 |
| | | 2 | yes | 12.15 | 242 | 4.4 | 34 | 0.77, 0.57, 0.43, 0.16 |
| | | 3 | yes | 11.07 | 247 | 5.0 | 36 | 0.81, 0.63, 0.48, 0.18 |

The ratios of the median rates are 1.34 and 1.28.

`large-model.toml` has 2 agents per member instead of 5, for memory. With that file, 0.2.0 was run once: its epochs kept failing, and the benchmark ended with an error after
two minutes of warm-up, at epoch 53. The runs of 6edf360 belong to the rounds of the next section.

| Commit | Round | Timed steps | Valid | Steps/s | Applied | Target, s | Read p99, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 382260b | 3 | 20 in 40 s | yes | 0.50 | 191 | Not reached | 304 | 13.8, 8.3, 11.5, 3.5 |
| 6edf360 | 1 | 39 in 85 s | yes | 0.46 | 202 | 95 | 663 | 14.5, 8.9, 13.4, 3.8 |
| 6edf360 | 2 | 39 in 85 s | yes | 0.46 | 200 | 87 | 438 | 15.5, 9.6, 14.1, 4.0 |

## MiniLM

Zen 3 with AVX2, commit 6edf360, `minilm.toml` with a timed interval of 150 s. The target of 3 s per step is stated for AVX-512, which this machine lacked.
The first commit is counted from the start of the first process.

| Round | Steal, s | Timed steps | Valid | Seconds per step | Applied | Target, s | First commit, s | Read p99, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 114 | 39 | yes | 3.85 | 201 | 128 | 44 | 297 | 51.1, 3.4, 53.1, 4.7 |
| 2 | 11 | 42 | **no** | 3.57 | 200 | 121 | 27 | 376 | 49.0, 3.2, 50.7, 4.3 |
| 3 | 2 | 52 | yes | 2.88 | 205 | 80 | 25 | 93 | 38.4, 2.2, 42.6, 2.9 |

In the invalid run, at least two healthy members took part in only 94% of the steps, and 95% is required. The cause is unknown.

**Direct scoring** ran once, in round 3. Its seven commit intervals had a mean of 9.9 s, so the default scoring method gains 2.8 times on the median, and 3.4 times on the
run of the same round. A timeout ended its verification, so its validity is unknown.

**0.1.0 (a440644) committed no step in 12 minutes**, in one run with 7 s of steal. It kept 30 cores busy, and replaced 463 scorers as starved and 63 after a timeout.
The estimate of 100 to 150 s per step therefore remains an extrapolation, and this failure gives no ratio of speeds.
It ran with its own defaults: direct scoring on 1,024 samples, and adapters in all layers. Its benchmark cannot name a tokenizer, so we patched in MiniLM's name and vocabulary size, and
raised the benchmark's timeouts. We raised the visit deadlines from between 1 and 10 s to between 30 and 60 s. Its generator gives every text 32 tokens.

## Distant members

Zen 3 with AVX2, commit 6190555, sampled scoring. All 18 runs below were valid. The steal was 28, 8 and 72 s in the rounds of 6190555, and 11, 1 and 3 s in those of 0.1.0.

These runs use `slow-member.toml` with different round trips. The share is of the rate without a delay in the same round, and its target is 85%.

| Round trip, s | Round | Steps/s | Share | Applied | Target, s | Read p99, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1 | 6.82 | | 237 | 9.9 | 40 | 1.35, 0.92, 1.00, 0.26 |
| | 2 | 6.80 | | 239 | 8.6 | 41 | 1.36, 0.93, 1.05, 0.26 |
| | 3 | 6.67 | | 239 | 9.8 | 41 | 1.40, 0.94, 1.04, 0.28 |
| 0.3 | 1 | 4.78 | 70% | 234 | 14.5 | 40 | 1.42, 0.97, 1.04, 0.34 |
| | 2 | 5.00 | 74% | 231 | 15.3 | 38 | 1.35, 0.92, 0.97, 0.30 |
| | 3 | 4.77 | 72% | 231 | 16.9 | 38 | 1.41, 0.94, 0.98, 0.32 |
| 0.55 | 1 | 2.73 | 40% | 227 | 30.1 | 36 | 1.43, 0.97, 0.96, 0.48 |
| | 2 | 2.78 | 41% | 229 | 30.4 | 35 | 1.47, 1.00, 1.01, 0.49 |
| | 3 | 2.60 | 39% | 228 | 29.6 | 38 | 1.57, 1.07, 1.05, 0.55 |
| 0.9 | 1 | 1.38 | 20% | 217 | 44.8 | 33 | 1.50, 1.05, 0.87, 0.85 |
| | 2 | 1.35 | 20% | 211 | Not reached | 32 | 1.57, 1.08, 0.87, 0.86 |
| | 3 | 1.38 | 21% | 213 | Not reached | 32 | 1.48, 1.04, 0.85, 0.82 |

They cover a cooperative's first minute, when periods are bounded by a sixteenth of the steps so far. One more run at 0.9 s had `warmup_step_count = 256`.
A timeout of about 200 s ended it after its timed interval and before its report, so it has no figures.

On `internet.toml`, the ratio of the median rates is 2.73, and its target is 4. The benchmark of 0.1.0 does not print the seconds to the loss target.

| Commit | Round | Steps/s | Applied | Target, s | Read p99, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| a440644 | 1 | 1.35 | 215 | | 40 | 2.28, 2.33, 0.84, 1.00 |
| | 2 | 1.38 | 215 | | 34 | 1.96, 2.11, 0.79, 0.89 |
| | 3 | 1.40 | 213 | | 34 | 1.98, 2.12, 0.79, 0.88 |
| 6190555 | 1 | 3.67 | 202 | 24.5 | 42 | 1.64, 1.07, 0.85, 0.41 |
| | 2 | 3.75 | 202 | 19.6 | 40 | 1.57, 1.03, 0.86, 0.37 |
| | 3 | 3.80 | 205 | 19.3 | 40 | 1.59, 1.06, 0.88, 0.38 |

## The reference workload

These runs had another machine, with AVX-512, and are listed in their order. All were valid. The timed interval was 25 s, or 40 s on the internet. Two cores also ran an experiment at idle priority, and four at normal priority during at most the last six runs.
Here the steal is per run, and "CPU" omits the other roles. This machine needs about a fifth more CPU time per step than the one on which a1dabac reached 11.5 steps/s and a440644 6.8, but the ratio is the same.

| Workload | Commit | Steps/s | Applied | Target, s | Read p99, ms | CPU | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Sampled | a440644 | 3.68 | 227 |  | 87 | 1.44, 1.65, 0.62 | 294 |
| Sampled | b2fb106 | 6.60 | 233 | 9.3 | 49 | 1.11, 0.83, 0.61 | 162 |
| Sampled, subset 32, draw 1,024 | b2fb106 | 6.40 | 232 | 12.4 | 58 | 1.12, 0.84, 0.85 | 152 |
| Protected | b2fb106 | 1.80 | 213 |  | 37 | 2.98, 1.82, 0.29 | 56 |
| Direct | a440644 | 3.44 | 225 |  | 47 | 1.30, 1.54, 4.75 | 18 |
| Direct | b2fb106 | 6.40 | 233 | 11.1 | 49 | 1.04, 0.80, 2.04 | 37 |
| Internet | a440644 | 1.35 | 216 |  | 38 | 1.65, 2.12, 0.60 | 55 |
| Internet | b2fb106 | 4.45 | 201 | 18.1 | 33 | 1.14, 0.85, 0.50 | 5 |
| Sampled | a440644 | 5.20 | 229 |  | 39 | 1.24, 1.40, 0.55 | 14 |
| Sampled | b2fb106 | 8.76 | 229 | 7.7 | 37 | 1.00, 0.71, 0.55 | 4 |
| Sampled, subset 32, draw 1,024 | b2fb106 | 7.72 | 232 | 9.3 | 42 | 1.04, 0.76, 0.80 | 28 |
| Protected | 31dca76 | 2.32 | 218 |  | 36 | 2.90, 1.71, 0.29 | 5 |
| Protected | 31dca76 | 2.44 | 220 | 26.2 | 35 | 2.78, 1.64, 0.27 | 3 |
| Direct | a440644 | 3.64 | 224 |  | 42 | 1.29, 1.48, 4.78 | 3 |
| Direct | b2fb106 | 6.80 | 232 | 9.4 | 41 | 1.02, 0.77, 2.02 | 6 |
| Internet | a440644 | 1.35 | 215 |  | 32 | 1.53, 1.90, 0.56 | 10 |
| Internet | b2fb106 | 4.60 | 203 | 17.6 | 35 | 1.16, 0.86, 0.51 | 13 |
| Sampled | a440644 | 4.32 | 226 |  | 77 | 1.30, 1.47, 0.56 | 145 |
| Sampled | b2fb106 | 7.36 | 232 | 9.6 | 46 | 1.05, 0.76, 0.57 | 121 |
| Sampled, subset 32, draw 1,024 | b2fb106 | 7.84 | 234 | 9.0 | 41 | 1.02, 0.75, 0.80 | 55 |
| Protected | 31dca76 | 1.92 | 215 |  | 37 | 3.06, 1.82, 0.30 | 36 |
| Direct | a440644 | 3.40 | 225 |  | 42 | 1.36, 1.55, 4.90 | 10 |
| Direct | b2fb106 | 6.32 | 234 | 11.3 | 44 | 1.08, 0.82, 2.12 | 19 |
| Internet | a440644 | 1.38 | 217 |  | 42 | 1.67, 2.04, 0.59 | 46 |
| Internet | b2fb106 | 4.50 | 202 | 18.8 | 34 | 1.10, 0.83, 0.50 | 19 |
| Direct, draw 1,024 | 31dca76 | 3.52 | 225 | 20.5 | 40 | 1.08, 0.92, 5.58 | 13 |
| From step 256, one member at 0.3 s | 31dca76 | 8.32 | 241 | 6.7 | 36 | 0.98, 0.70, 0.60 | 35 |
| From step 256, one member at 0.9 s | 31dca76 | 6.52 | 241 | 12.1 | 35 | 0.97, 0.69, 0.60 | 13 |
| From step 256, no delay | 31dca76 | 10.88 | 210 | 7.2 | 34 | 0.91, 0.62, 0.43 | 3 |

**Direct scoring gains only through its smaller draw,** 256 samples instead of 1,024. With AVX2, commit a19e446 reached 3.96, 4.12 and 4.56 steps/s with about 227 updates each, in alternation with Flower at 1.50, 1.63 and 1.75 s per step.
That is 5.8, 6.6 and 7.9 times Flower's scored updates per second, and includes the same change of estimator.

**The first protected run used 1.05 cores in the custodian,** although it has a thread per request. NumPy's `@` keeps the GIL when its result is small: four threads took 176 microseconds per product, and 55 with `np.dot`.
Commit 31dca76 changes that, and a profile then showed the GIL held for about an eighth of the time. The gain in the step rate cannot be separated from the differing steal.
A protected step still takes about 5.5 CPU seconds, which would allow under 6 steps/s, and its stages run one after another: probes, requests, visits, both projections and the release.

## Summary of the release

Each figure is one run of `guildhall bench` with the reference workload. Runs of 0.1.0 (commit a440644) and of 0.3.0 alternated on the same machines,
with the same scoring method. They lasted 25 to 60 s, and were valid unless noted. **Missed targets are bold.**

### One machine

The machine had 32 AMD EPYC cores with AVX-512, and ran commit b2fb106. Cells give steps per second, and in parentheses the seconds to the [loss target](../workloads/README.md#method).
In the runs marked \*, the cores waited over 100 s in all for a busy host, which lowers the rate.

| Workload | 0.1.0 | 0.3.0 | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| Sampled scoring | 3.7\*, 5.2, 4.3\* | 6.6\* (9.3), 8.8 (7.7), 7.4\* (9.6) | **1.70** | 2 |
| The same with a subset of 32 and a draw of 1,024 | The same runs | 6.4\* (12), 7.7 (9.3), 7.8 (9.0) | 1.79, or **1.50** without \* | 1.6 |
| Direct scoring | 3.4, 3.6, 3.4 | 6.4 (11), 6.8 (9.4), 6.3 (11) | 1.86 | 1.3 |
| The same with a draw of 1,024, as in 0.1.0 | The same runs | 3.5 (21) | **1.02** | |
| `workloads/internet.toml` | 1.4, 1.4, 1.4 | 4.5 (18), 4.6 (18), 4.5 (19) | **3.33** | 4 |

With AVX2, earlier commits of 0.3.0 had ratios of **1.43** for sampled scoring and **2.73** on the internet.
A step of the reference workload applies about 230 updates. It is [bound by CPU time](periods.md#one-machine). These figures are from the first row's undisturbed run:

| Measure | 0.3.0 | Target |
| --- | --- | --- |
| CPU seconds per step: agents, workers, scorers | **1.00**, **0.71**, 0.55 | 0.75, 0.55, 0.65 |
| Commit gap p99, in mean steps | 2.0 | 2 |
| Read p99, ms | 37 | 50 |
| Edit p99, ms | 36 | 100 |

One member with a round trip of 0.3, 0.55 or 0.9 s leaves the others **72, 40 or 20%** of their rate in a new cooperative's first minute (three runs each with AVX2; the target is 85%).
The cause is the [limits on periods](periods.md#how-periods-affect-the-others), which protect that member's pay. From step 256 on, the shares were **76%** at 0.3 s and **60%** at 0.9 s, in one run each.

Compared with 0.2.0, `workloads/convolutional.toml` and `workloads/many-skills.toml` run 1.3 times as fast with AVX2.
`workloads/large-model.toml`, which has two agents per member to save memory, commits 0.5 steps per second.

### Many machines

Commit 792a809, with cells as above.

| Deployment | Scoring | 0.1.0 | 0.3.0 | Target |
| --- | --- | --- | --- | --- |
| 64 cores | sampled | 5.8 (13), 5.6 (16), 5.4 (15) | **9.0 (8.4), 8.1 (8.9), 8.8 (8.1)** | 12 |
| 256 cores | sampled | 7.7 (10), 7.1 (12), 6.7 (11) | **10.9 (6.1), 11.6 (7.2), 9.8 (8.7)** | 15 |
| 256 cores | direct | 7.3 (10), 7.8 (9.2), 5.0 (14) | **10.0 (7.4), 8.6 (11), 8.8 (8.3)** | 12 |
| Three regions with round trips of 80 ms | sampled | 2.8 (30), 3.7 (19), 2.9 (24) | **4.2 (15), 4.0 (19), 4.3 (15)** | Twice 0.1.0 |
| 2,000 members on 128 cores, one run of ceebb22 | sampled | Not run | 4.3 | 4 |

The cores are those of the compute hosts, which were virtual machines with 8 cores, three workers (four in 0.1.0) and a share of the agents. The other roles had
machines of their own. The network was a user-space tunnel. A step waits for its slowest host, which took twice as long as the median one.
The read p99 was 36 to 38 ms on 256 cores, 42 to **67** ms on 64 cores, and **188 to 275** ms across regions.

### A pretrained encoder

`workloads/minilm.toml` trains MiniLM with LoRA for 400 members. At commit cf82e6c on 32 cores with AVX-512, a step took 2.0 and 1.8 s in two runs. The target is 3 s, and the
[roofline](pretrained-encoders.md) is 1.2 s. The read p99 was about **200 ms**.
With AVX2, a step took 3.9, 3.6 and 2.9 s, and the second run was **invalid** because two or more members took part in only 94% of its steps.
More machines **gain little**: a step took 1.4 s on 64 cores and 1.5 s on 256, in one run each.

### Faults

These figures come from [three runs](fault-campaign.md#fourth-campaign) on the 64-core deployment, with 56 faults. No guarantee was violated.
The later run had slow hosts, and committed only 2.1 steps per second. Whether that explains all of its longer gaps is unknown.

| Longest commit gap of each fault, s | Commits d566933 and e044c49 | Commit 3743d6d | Target |
| --- | --- | --- | --- |
| A compute host loses power and restarts | 1.3 to 1.7 | **2.1 to 2.8** | 2 |
| A compute host pauses | 1.4 to **2.7** | 1.7 to **3.1** | 2 |
| A compute host is partitioned | 1.4 to 1.9 | 1.7 to **2.2** | 2 |
| The leader's host loses power, pauses or is cut off | 1.3 to **2.6** | **2.6 to 4.2** | 2 |
| A tenth of the agents restart | 0.4 to 0.6 | | 2 |
| All service processes restart | 17.5 to 18.6 | | |
| All hosts lose power | | 36 | |

The read p99 reached **0.9 and 4.9 s** during a fault of the leader's host (target: 0.3). So few samples do not bound the worst case.
With protected members on small hosts, whose steps took about 1 s, the gaps reached [**6.0 s**](fault-campaign.md).
Full and damaged disks and clock skew were measured on separate machines [only for earlier releases](fault-campaign.md).

These figures come from [one run per deployment](fault-campaign.md#sixth-campaign-regions-and-2000-members) of commit ceebb22.

| Deployment | Fault | Commit gaps, s | Target |
| --- | --- | --- | --- |
| Three regions | The leader's region is lost | 3.7, **4.8, 4.1** | 4 |
| | It returns | 2.2, 2.5, 2.9 | 4 |
| | The leader's host is lost | **3.6, 3.7, 3.6** | 2 |
| 2,000 members | A tenth of the agents restart | 1.5, 0.7, 1.7 | 3 |
| | The leader is killed | **5.0**, 2.6, **7.0** | 3 |
| | Half the workers are killed | **8.7, 7.6, 4.4** | 3 |

Two causes of the long gaps at 2,000 members have been removed since, but those gaps were not measured again.

### Overload

Under [five times the sustainable reads](overload.md#separate-machines), the step rate did not fall, an API server grew to at most 336 MiB, and the read p99 was back at 45 ms within 5 s after the load.
If the hosts of the replicas have only 200 Mbit/s, a model of ten times the size can saturate their links, and commits then stalled for up to **16.5 s**.
In [an hour with faults](service-memory.md#an-hour-with-faults), service processes still grew by up to **12 MiB** after their warm-up. In that run, [surplus connections to etcd](bugs/etcd-connections-never-expire.md) did not expire, as they do in release 0.4.0. They were the [main cause](service-memory.md#what-grows) in Python's own memory.

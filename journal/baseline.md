# Baseline

The baseline is commit `1648494a94c9`: the complete system in eager PyTorch, with no tuning. Every later
speed result is compared with it.

## Figures

`guildhall bench --duration-seconds 40` on the reference workload (400 members, 2,000 agent processes), on an
otherwise idle 32-core AMD EPYC virtual machine, alternating with a tuned Flower 1.47 implementation of the
same job that has no TLS, replication or readers. All three runs were valid.

| Run | Steps/s | Applied per step | Scored updates/s | Largest commit gap | Read p99 | Edit p99 | Flower, s per step |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.450 | 199 | 89.7 | 2.65 s | 82 ms | 133 ms | 1.59 |
| 2 | 0.475 | 199 | 94.7 | 2.80 s | 85 ms | 97 ms | 1.40 |
| 3 | 0.450 | 203 | 91.3 | 2.60 s | 67 ms | 150 ms | 1.48 |

Flower passes 229 updates per step, which is 155 scored updates/s at the median. The baseline runs at 0.59
times that. An edit took 5.1 s (p99) to reach the last commit under the old profile.

## CPU profile

| Role | CPU seconds per step (median run) | Cores |
| --- | --- | --- |
| scorers | 52.4 | 23.6 |
| workers | 6.0 | 2.7 |
| agents | 4.2 | 1.9 |
| etcd | 3.2 | 1.5 |
| API servers | 1.2 | 0.5 |
| ledger replicas | 0.6 | 0.3 |
| load generator | 0.5 | 0.2 |
| orchestrators | 0.2 | 0.1 |

One validation pass costs a scorer about 250 ms, or 15 GFLOP/s. PyTorch's profiler divides it as follows:

| Operator | Share |
| --- | --- |
| `addmm` | 38% |
| `copy_` | 19% |
| `gelu` | 16% |
| attention | 13% |
| layer normalization | 5% |
| `add` | 4% |

## What the profile implies

3.5 times Flower is 543 scored updates/s, or 2.7 steps/s. About 2.5 cores go to work that depends on time and
not on steps, which leaves 11 CPU seconds per step. Agents and workers alone use 10.2 of them, so faster
scoring is necessary and not sufficient.

## A mistake on the way

The first run with 2,000 agents exhausted 125 GB of memory. `torch.autograd.grad` with explicit output
gradients imports SymPy on first use, and each forked agent did so privately: 65 MB per agent instead of 18.

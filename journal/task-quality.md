# The quality of each task

## Problem

Records held each task's held-out loss, but nothing showed it, and a loss means little to a member. A task at 9% accuracy was invisible.

## Where the metric comes from

| Option | Why not |
| --- | --- |
| An API server evaluates stored models | It would need PyTorch, and most old models are deleted. |
| A scorer runs the metrics of `model evaluate` | They need the texts, which the ledger lacks, and libraries that take seconds to load in every scorer. |
| **Each kind sums its predictions in the pass that measures the held-out loss** | Chosen. The sums of the scorers' parts add up, and the record stores one number per task. |

A test compares each kind's result with torchmetrics or nervaluate on the same logits. The metric counts samples, where `model evaluate` counts whole texts.
A held-out pair has only its two stored negatives, so `pair-embedding` reports `match_accuracy` instead of a retrieval accuracy. No verdict, score or pause depends on a metric, and the audit does not recompute it.

These are the median CPU milliseconds of seven alternating passes over 128 samples of the stand-in, on one thread of a shared machine. After 128 steps, one step in 16 has such a pass.

| Task | Losses only | With the metric and the untrained loss |
| --- | --- | --- |
| The default classification | 4.2 | 4.4 |
| `token-tagging` | 33 | 36 |
| `multi-label` | 40 | 41 |
| `pair-embedding` | 95 | 93 |
| `masked-language-model` | 78 | 89 |

## Reading a long ledger

`GET /quality` reads the versions that `GET /history` reads, whose stride is a power of two, and each month's last version. Consecutive requests therefore hit the server's cache,
and a replica finds a multiple of 256 in a snapshot. The charts use versions instead of time on their axis, because training is paused during most of a converged model's months.

On a preloaded ledger of a million steps, 4 members and 4 months, with all processes on 4 shared cores, the first request for 128 points took 0.40 s, and later ones 0.02 to 0.04 s.
The dashboard showed its charts 0.6 to 1.3 s after the sign-in, in three loads. For 23 s after all replicas had restarted, they were still verifying their history, and refused reads of the oldest records.
A million steps of 400 members were not measured. Each month's end then costs a replica one read of a segment, once per API server.

# Recomputing a member's updates

## Problem

A member needs to know what a draft profile would cost, and whether a committed entry is true. Both need the
member's past updates, which the ledger does not hold.

## Options

| Option | Cost | Result |
| --- | --- | --- |
| Workers retain updates and evaluate drafts | 225 MB per step at 400 members | Rejected without a trial: it stores vetoed updates, discloses drafts, and verifies nothing |
| The member recomputes from its data and the committed model | 1.13 MB of downloads per step | Chosen; one code path serves preview and verification |

Members cannot read the validation set, so a preview prices only the updates that were applied, and verification
cannot recompute a score. Both say so.

## Tolerance

Fingerprint distance divided by the update's norm, over 100 applied updates of 32 samples on the stand-in:

| Recomputation | Median | Worst |
| --- | --- | --- |
| Other kernels (`ATEN_CPU_CAPABILITY=default MKL_CBWR=COMPATIBLE ONEDNN_MAX_CPU_ISA=SSE41`) | 3.7e-7 | 7.9e-7 |
| One of the 32 samples replaced | 0.11 | 4.0e-4 |

The first guess, 1e-3, assumed that any replaced sample would exceed it many times. It missed 2 of the 100
replacements. 1e-4 detects all 100 and is 126 times the largest rounding error. Other processors and larger models
were not measured.

## Preview time

100 steps with one 256-sample probe, on a 32-core machine with a load average above 130, alternating:

| Downloads | Seconds |
| --- | --- |
| Five sequential requests per step | 25.1, 26.8, 28.8 |
| Four steps prefetched | 20.0, 18.5, 20.2 |

About 16 s of CPU time remain, mostly the probe's gradient at each parent model, and 3 s of imports.

## Sharing the agent's index

These commands and the preflight read the agent's own index, since a second one of 200 GB of text would take long to
build. Building an index deletes that file's older one, so a command with a mistyped `sequence_length` would have
removed the index of a running agent. They therefore open it only after the model digest is confirmed, and only as
the user that owns it.

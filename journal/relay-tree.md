# Star or tree, and the serial part of a step

**Superseded** by the [collective](collective.md).

## Problem

Every worker received the weights and the optimizer's scale (1.1 MB) from one Python process and returned 0.56 MB to
it. With 128 workers that is 215 MB per step, through a host that sends about 290 MB/s.

## Options

32 virtual machines with 8 cores and 4 workers each. The network is a user-space tunnel: on idle machines, a round
trip took 2.4 to 3.1 ms and 0.56 MB took 4 to 12 ms. Visits were not compiled yet, so the workload had no rules and
512 validation samples. Each row is one run of 8 to 9 s; times are medians in ms from the start of the traversal.

| Variant | Median worker done | Last worker done | Sum complete |
| --- | --- | --- | --- |
| Star, already without the scale | 296 | 417 | 417 |
| Tree with fan-out 3, chunks of 144 KiB (two runs) | 95, 86 | 179, 157 | 205, 178 |
| The same with Reno instead of BBR | 100 | 222 | 267 |
| Fan-out 6, Reno | 79 | 188 | 215 |
| Fan-out 3 without chunks, Reno (later in the same run) | 99 (96) | 186 (142) | 228 (184) |

The star made 2.5 steps/s and the tree 4.4. The last worker's time is too noisy to rank the tree variants. Chunks
show in the other figures: a leaf host received the model in 21 ms instead of 39, and the sum arrived 21 to 26 ms after
the last worker instead of 42.

On one host, with 16 workers on 8 cores, 64 members and 64 validation samples, the tree gains little. It cut the
orchestrator's CPU use from 0.31-0.36 to 0.18-0.25 cores. It was not compared on a 32-core host.

| Steps/s over 15 s | Star | Tree |
| --- | --- | --- |
| First machine | 5.04, 4.38, 4.52 | 3.85, 4.78, 5.31 |
| Second machine | 6.51, 6.04, 6.58 | 6.30, 6.45, 7.77 |

## Choices

- **Host-aware tree with fan-out 3.** `relay_fan_out = 0` gives the star, for workers that cannot reach each other.
- **The scale is not sent.** We first planned to send it after the weights. But the optimizer state follows bit for
  bit from two consecutive models, so each worker computes it. That halves the broadcast.
- **Fixed edges, confirmed by both ends.** A full mesh would allow any tree, at 500 heartbeats/s per worker. With
  fixed edges, the children of a lost worker attach to the orchestrator, and no step waits for a handshake. The price
  is that a slow machine can be an inner node.
- **Entries and scores bypass the tree,** so the orchestrator still knows which worker it waits for. A parent reports
  a lost child, which aborts the step like any worker failure.

## The serial part

| Work between two traversals | Time | Change |
| --- | --- | --- |
| Begin transaction | 10 to 13 ms | Runs during the previous traversal if the depth limit allows |
| Sending the model to be evaluated | 0.56 MB | Follows the next step's requests, and goes to each worker in turn instead of the slowest |
| Assignment | not measured | Twice a second instead of in every step |
| Plans | not measured | Built while the model is on its way |
| Adding, optimizer, encoding and hashing | 2.3 to 2.7 ms | Unchanged: under 2% of a step |

The early begin by itself was below the noise of 5 s samples. Steps/s with and without it, alternated: 4.59, 4.98
against 3.58, 4.58 on 256 cores; 3.99, 4.38, 3.99 against 3.79, 4.39, 3.99 on 64; equal on 32. It stays because a begin
across regions costs at least one round trip.

## Wrong guesses

- BBR paces bursts, and a connection's slowest transfers took 40 to 150 ms, so we tried Reno. It gained nothing.
- We expected fan-out to be the first limit. It was the 8 probe gradients that every host computes: at 30 ms each in
  PyTorch they were 72% of a worker's time, and a traversal took 352 ms until they were compiled.
- We expected `max_staleness = 2` to hide the visits and so use the idle cores. It gave 7.2 steps/s on 128 cores and 7.0
  on 256, against 6.6 and 7.2 without it. Broadcast, filter and reduction remain serial, and probably compete with the
  later steps' visits. Both runs were invalid, with a loss of 1.3 at step 120. The runs on 32 and 64 cores were valid
  and no faster (2.5 and 4.5).

## What remains

The result was 7.2 steps/s on 256 cores, with hosts more than half idle. [Step barrier](step-barrier.md) continues from there.

# What a model with 100 million parameters needs

This is a calculation; nothing here was run.

## Assumptions

The reference workload's shape: 400 members, 4,096 samples of 32 tokens per step, 1,024 validation samples, 230
applied updates, 8 probes of 64 samples and about 190 measured rules. All 10^8 parameters are trainable float32, so
a vector has 400 MB, and 36% are in the encoder, as in the stand-in. Every parameter is used for every token: a forward
pass costs 6.4 GFLOP per sample, and a gradient three times that. The service has 32 hosts with 8 cores of
100 GFLOP/s (25.6 TFLOP/s in all) and 10 Gbit/s each.

## Bandwidth per step

| Link | Bytes | Time |
| --- | --- | --- |
| One agent: encoder weights down, gradient up | 2 x 144 MB | 2.3 s at 1 Gbit/s, 23 s at 100 Mbit/s |
| All agents | 115 GB, 3.6 GB per host | 2.9 s |
| Relay tree, at a node with 3 children | 1.2 GB each way; 26 GB in all | 1.9 s |
| A star of 128 workers instead | 51 GB each way | 82 s |
| Orchestrator to 3 replicas and the evaluating worker | 1.75 GB | 1.4 s, overlapped |

## Computation per step

| Work | Direct, TFLOP | Sampled with 48 samples, TFLOP |
| --- | --- | --- |
| Training, a third of it on the agents | 79 | 79 |
| Measured rules | 78 | 78 |
| Probe gradients, 9.8 on each host | 315 | 315 |
| Scores | 1,507 | 71 |
| Baseline on each host: a loss (6.6) or a gradient (19.7) | 210 | 629 |
| Total | 2,189, or 86 s | 1,172, or 46 s |
| Total if the per-host results were computed once | 1,680, or 66 s | 258, or 10 s |

## Memory and storage

- A host holds 12.5 gradients and about 7 updates per step in flight, 8 probe gradients, and several copies of the
  model in each worker: 20 to 30 GB with two steps in flight.
- A replica writes 450 MB per step, a checkpoint every eighth step included. That is 450 GB per 1,000 steps, which
  is one day with direct scoring, so a retention policy is required.
- Entries do not depend on the model: at most 26 KB per step.

## Conclusion

Computation dominates, and the network time of about 5 s does not. The repeated per-host gradients, which save
latency with the stand-in, would be 80% of a sampled step; at this size they should be computed once and broadcast.
Members on 100 Mbit/s would miss the default deadline of 10 s per exchange. Training an adapter of 10^6 parameters
on the frozen model divides every byte count by 100, but leaves the forward passes, and so direct scoring, as they are.

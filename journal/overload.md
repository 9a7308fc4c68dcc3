# Overload, slow disks and the cost of a read

The caveat of [member-isolation.md](member-isolation.md) applies: single runs on an overloaded machine.

## Overload

Three loops kept a backlog alive. A read that took 50 ms was repeated on every replica. Replicas finished reads that nobody awaited. Clients
retried without a budget. Now a replica that answers other reads is hedged only after 400 ms, an abandoned read is cancelled, queues are bounded, and
retries beyond 20% of the requests wait 1 s. A server delays a 503 by 1 s, because immediate refusals would take its whole core.

| Load | Result |
| --- | --- |
| 2,000 connections of all members for 20 s | Read p50 1.8 s and edit p50 0.26 s; 17 reads failed; API memory 112 to 147 MiB. From 5 s later, read p50 34 ms (55 before). |
| `workloads/heavy-reads.toml` | None of 20,048 reads failed, and the replicas used 0.16 cores. Read p99 2.5 s at a load average of 170 to 200; invalid by participation. |
| `workloads/large-model-outages.toml` with 8 members | Replicas grew from 100 to 123 MiB. A slow network was not tested. |

The replicas' memory had been unread responses to hedged reads. A response above 1 MiB is now pulled, and a client has at most ten.
Long tails remain self-reinforcing, because waiting clients open connections: TLS handshakes were 8 to 15% of a flooded server's samples.

## Index by member

A cache of decoded segments does not help 400 members who each page through a month. Building the index at the first read would exceed the
request's deadline. Replicas therefore build it after sealing, and scan until then. It takes 2.5 MB beside 2.2 MB of preloaded records: 48 bytes per entry in all.

## Slow disks

A group's models are written before the first `fsync`, so that they can share a journal commit, and the records follow. Writing the records
concurrently would save one more, but a stored record could then refer to an incomplete model. We had no disk with an IOPS limit.

For reads, `strace` delayed each `fsync` of etcd by 250 ms, with 8 members:

| Variant | Read p50 | Read p99 |
| --- | --- | --- |
| Through the Raft log | 15 s; 617 requests failed | 15 s |
| With a database commit every 10 s instead of 0.1 s | the run did not finish | |
| And the highest revision among all members' local states (chosen) | 34 to 46 ms | 0.52 to 0.62 s |

ReadIndex was not built: it passes through the Raft loop, which blocks in `fsync`. Reading all members relies on a restarted member serving only after it
has caught up, as 3.4 and 3.5 do ([etcd issue 13524](https://github.com/etcd-io/etcd/issues/13524)); check that before adding a release series. It also needs
every replica in the API server's topology. The first version also accepted a replaced member that still answered at its old address;
members must now agree on the latest removal claim, and it must name none of them. Training stayed at 1.2 steps/s, and edits took a median of 8 to 14 s, including the client's queue per member.

## CPU time

| Measure | Before | After | Change |
| --- | --- | --- | --- |
| Two API servers, reference traffic, no training | 0.47 to 0.51 cores | 0.31 to 0.48 | Operations bypass FastAPI's routing, which was 30% of a busy server's samples |
| A stored step, 400 members, groups of 1 and 4 | 5.1, 4.9 ms | 4.8, 3.4 ms | No temporary files; fewer allocations in the entry check |
| The same with 2,000 members | 9.6, 9.4 ms | 8.4, 6.2 ms | |
| etcd and the benchmark's client | 0.5 and 0.2 cores | unchanged | A longer interval between views would use the rest of the 50 ms target |

A higher mmap threshold in the API server gained nothing. The entry check stays a loop: a vectorized copy would save under 0.1 cores on
three replicas, and would state a safety rule twice.

Preloading 50,000 steps took 43 s. The rest of a 5-minute run was the export, which requested every missing model (117 s), and
verification (122 s). The export's weights and the path check now skip preloaded steps.

# Reads without the Raft log

## Problem

Waiting requests already shared one read, but that read was a Raft entry, only one ran at a time, and an edit needed three or more
transactions whenever two servers appended. Reads took 0.3 s across regions, and one member's queue of edits grew without bound.

## Method

`python -m tests.ledger.load` ran three replicas, two API servers and synthetic steps of 400 members, at 11 steps/s, on 4 cores of an
overloaded AMD EPYC machine. The same code used 1.3 to 2.0 cores, depending on the other load, so CPU times are comparable only between
simultaneous runs. Proxies added the 80 ms between regions, and `strace` delayed each `fsync` by 220 ms. Each figure is one run of 15 to 45 s.

## Result

Latencies are the median and the p99, in ms.

| Situation | 97bd8c8 | After | Changes that apply |
| --- | --- | --- | --- |
| Reference traffic, reads | 21 to 26; 40 to 55 | 16 to 21; 29 to 35 | Local reads |
| The same, in simultaneous runs: cores | 1.41 and 1.36 | 1.44 and 1.37 | Timer slack and fewer polls pay for the local reads |
| `busy-editors.toml`, edits | 8,077; 11,764 | 28; 322 and 1,508; 4,561 | An append returns the state for its retry |
| Three regions at 5 steps/s, reads | 294; 788 | 104; 192 and 112; 356 | Local reads, overlapping reads, the nearest replica |
| The same, edits | 240; 1,092 | 180; 509 and 228; 737 | |
| Slow `fsync`, reads | 38; 881 | 26; 630 | Local reads |
| | | 20; 451 and 32; 417 | And database commits and compactions every 120 s instead of 10 s |
| The same, edits | 5,390; 9,951 | 2,777; 7,770 | An append returns the state for its retry |
| | | 1,031; 1,979 and 1,319; 4,176 | And `effective_step` allows for the steps that began during the last append |
| 20,000 reads/s offered on 8,000 connections: answered per second | 332 | 421, then 2,548 | At most 500 refusals per second and server |
| The same, edits | 2,370; 12,137 | 521; 3,853, then 61; 574 | |

The busiest member of `busy-editors.toml` sends 37 edits/s, each after the previous one's answer. An edit takes 20 to 30 ms on these
cores, so its queue still grew in the second run. Skipping the read that authenticates an edit would save a transaction in under half of
them, because consecutive edits reach different servers. We did not build that.

## The cost of one read

In ms of CPU time, for three members and the client, after subtracting the idle cost. Reads were 20 ms apart.

| Transport | Through the log | From all members |
| --- | --- | --- |
| JSON gateway and aiohttp (kept) | 3.7 + 1.2 | 3.5 + 1.5 |
| gRPC with grpcio | not run in this series | 1.5 + 2.0 |
| gRPC with h2 | not run | 1.6 + 1.8 |
| gRPC with our own HTTP/2 framing, without decoding | 2.6 + 0.4 | 1.7 + 0.7 |

We expected a read without a Raft entry to be much cheaper. It is not, because the cost is per wake-up. In two pairs of simultaneous runs, local
reads used 0.14 cores more than logged ones, and had a p99 of 133 and 128 ms against 211 and 131 ms. We keep them because one path then serves
loopback, regions and slow disks. Our own framing would save about 0.4 cores, 1% of the reference machine, for some 200 lines of protocol
code; a library would save half of that. We built neither.

Go's monitor thread was 22% of etcd's CPU time. A timer slack of 1 ms lowered a read's cost in etcd by 13 to 32%, in six alternating pairs, and
left its latency unchanged. Profiles of the replicas and API servers are flat.

## What failed

- The first hedge started after a fixed 30 ms, and the slower read continued. In a fault test on starved cores, requests went unanswered while
  connections accumulated. The delay now includes the recent latency, and a path gets no further hedge while its last one is running.
- A flood that opened its 4,000 connections at once measured TLS handshakes: 55% of a server's samples, and the whole core of its own client.
  Such a burst still delays new connections by seconds.

## What remains

With slow `fsync` calls, training ran at 1.3 to 1.5 steps/s before and after. Each step begins in a transaction of its own, after the previous
one, and a transaction waits for about three `fsync` calls. Only beginning several steps in one transaction would raise that rate, so we left the
store's order of writes unchanged. No run used a disk with a real IOPS limit.

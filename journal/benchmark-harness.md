# Benchmark harness

## Problem

A rate means nothing unless the run kept the guarantees, and a fault test means nothing unless its fault occurred and
its checker can fail. The harness must establish all three on one machine without root, and also load many hosts.

## The load generator collapsed under overload

The first client aborted an attempt after 1 s, doubled the timeout on each round, and allowed 256 connections per
server. It passed every run until the machine's load average reached 200. Then one slow second aborted the pending
attempts; each abort closed a connection; and the new TLS handshakes kept the following attempts past their timeouts.
In five clusters at once, most 40 s windows had 6,000 to 8,000 timed-out attempts and fewer than 100 answers, for six
minutes, while training continued normally. The first suspect was the API server. Stack samples showed the client
itself in `do_handshake`.

The client now never aborts an attempt before 15 s. It hedges on the next server after 250 ms, holds 32 connections
per server, and withdraws queued attempts of finished requests. At a load average of 184, the small workload then had
no failed request. Any asynchronous client of the API with short timeouts can collapse in the same way.

## Partitions without root

| Option | Result |
| --- | --- |
| Firewall rules in a network namespace | Not built: needs privileges or user namespaces. |
| A separate topology per process, with a proxy per link | Not built: etcd members learn their peers' addresses from the shared membership. |
| One proxy per port; find the client's process with `psutil.net_connections` | Failed. With 37,000 sockets on the machine, reading `/proc/net/tcp` took 0.15 s for each process, before parsing. New *healthy* connections missed the 1 s failure timeout, and one run went through 30 epochs without a commit. |
| The same proxy; one `sock_diag` lookup per connection | 0.08 ms for the lookup, but scanning the partitioned processes' descriptors for each connection still stalled the proxy when two of five replicas were cut off. |
| The same lookup; new connections share one descriptor scan per 100 ms | Chosen. That test then ran in one epoch at a load average of 150. |

## Power loss

A `SIGKILL` loses nothing, because the page cache survives, and it rarely lands between a write and its `fsync`. The
harness therefore wraps `os.fsync` to record synchronized sizes, stops the replica just before the `fsync` of an
append, kills it and truncates the tail. The tests assert that bytes were lost. etcd's writes are outside this
wrapper, so only runs on separate machines cover them.

## Recomputation

The optimizer state is derived from the initial validation gradient and the committed models, and compared with each
stored checkpoint, so state left by an aborted step is found even if no sampled step follows it. On the reference
workload, three steps (1,200 verdicts, 662 scores) had a largest score error of 1.4e-8 against the limit of 2e-7. The
replayed model differed by 2.5e-5 of the median member's update, so one typical update that is dropped or doubled is
40,000 times larger than the error.

## Safety and progress are reported separately

With six members, one late reply breaks the rule that 99% of healthy members take part in a step. That rule decides
whether a benchmark counts. Fault tests must pass on an overloaded machine, so they instead require no violation and,
after each fault, a step in which every member takes part.

## Overlapping random faults

Two 4-minute runs with 7 members, one with 3 replicas and one with 5, injected 58 and 56 random faults that overlapped
across roles, and settled 14 months each. Neither had a violation in 43,168 operations, 2,943 recomputed verdicts and
1,928 recomputed scores. The longest commit gap, 24 s at a load average of 230, followed the kill of all five replicas
and the loss of one disk during their recovery.

The largest score error in those runs was 1.3e-7, with 64 validation samples: nine times the reference workload's. A
scorer with more rounding error will reach the limit of 2e-7 in the small test workloads first.

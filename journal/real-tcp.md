# The step rate on real TCP

## Problem

The benchmark's links are sleeps in the agents, so the published 3.0 steps per second of release 0.5.0 had never met TCP. The independent tester of the links (a model) put each node behind an emulated link with the same round trip and rates.

## Measurements of release 0.5.0

Each is one run of `workloads/protected-internet.toml` with seed 1, for 45 s on 32 cores with 16 workers, so it measures a young cluster. Each node has its own network namespace, and seven processes forward the packets with a delay, a rate and a queue of 50 ms.

| Links | Steps/s | Applied samples per step | Longest gap, s | Busy cores | Valid |
| --- | --- | --- | --- | --- | --- |
| Simulated | 3.20 | 2,298 | 0.8 | 12.9 | Yes |
| TCP with BBR | 1.42 | 2,139 | 3.8 | 9.1 | No: nearby members have periods. |
| TCP with Reno | 0.31 | 1,820 | 9.2 | 4.0 | No: healthy members are skipped. |

The slowest due visit at its link's rate takes 220 ms, which would allow 4.5 steps per second. The machines mostly wait: slow start makes the usual visit two to five times as long as its link needs, and the last visit of a step is slower still.
On 13 separate machines, the rate was 1.78 with simulated links, and 1.49 with real round trips of 30 and 60 ms.

## Decision

The README and the manual lead with the rate on real TCP, and name the figures that come from simulated links.

# Figures that a step rate can hide

A step rate rises if fewer samples are applied, says nothing about the members' links, and continues while the protected members are skipped.
The report gave an 8 s outage of both custodians as a gap of 1.7 s, and counted no protected score as recomputed, although it checked each one.

## Bytes per visit

| Option | Result |
| --- | --- |
| Encode each request and reply again | It costs 0.54 ms of CPU time for a request of 1.7 MB with cold caches, and misses heartbeats, pings and routes. |
| Count in the workers | Not built. It needs a metrics endpoint for each worker, and a killed worker loses its counts. |
| The agents' `/proc/PID/io` | It includes files, and restarts with the process. The test uses it as its independent value. |
| **Count the frames of the workload's agents in a mapped file** | An increment costs 0.2 µs. The counts survive a kill, and a production agent has no such code. |

In a run of 11 members, the counters gave 170.8 MB received, 149.0 MB sent and 668 visits. The kernel gave 174.2 and 148.5 MB, and the ledger 678 visits.
The benchmark reads the files of its own host only, so a run with `--cluster` reports `null`.

The simulated link needs each message's size before the reply is sent, so it cannot use these counters. It now encodes the message without its buffers of 64 KiB or more, and adds their sizes,
which gives the same number and the same delays. For the request of 1.7 MB, in three alternating runs, that takes 21 to 22 µs instead of 119 to 159, and 141 to 196 µs instead of 538 to 586 with cold caches.
Once the messages had shrunk to 300 KB and gained nested fields, that search took 3.1% of a protected agent's CPU time in a cluster, and the plain encoding 1.9%, so it was removed again.

## The gap between complete steps

The threshold of 90% applies to each disclosure, because protected members can be less than a tenth of a cooperative. A skipped entry has no path, so the disclosure comes from the workload.
Read literally, the definition makes two kinds of step complete although nothing works:

- No member is healthy, as when all agents are killed. A complete step must therefore apply or veto at least one update.
- No member of a disclosure is due. With distant protected members, every second step of a custodian outage would be complete, so such a step repeats the disclosure's previous result.

A fault often ends with the timed interval, so the gap also uses the steps that are recorded after it. No condition of validity uses this gap.

With one protected member among 11, on two overloaded cores, both custodians were killed, and restarted after 13.7 s. The commit gap was 1.5 s, and the complete-step gap 23.2 s, which is the time between that member's applied updates.

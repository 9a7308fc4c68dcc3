# The sum between hosts

## Problem

In 0.1.0 the orchestrator was the root of a tree that carried every model down and every sum up. On 32 hosts that took
[54 ms](step-barrier.md), and 15 steps/s allow 67 for the whole step.

## Design

| Option | Outcome |
| --- | --- |
| Owners advance their slice of the weights and the optimizer state, and send both | Rejected: twice the bytes in the second hop. |
| **Owners send only the sum; every host advances its own copy** | Built. The update is elementwise and correctly rounded, and the orchestrator compares all hosts' digests. |
| The orchestrator chooses the scoring subset | Rejected: a round trip and two messages per host. The draw's losses travel with its gradient, so all hosts derive the same subset. |
| Workers stage models on the replicas, and the orchestrator sends records | Rejected: new replica state that a restart loses. |
| **The orchestrator sends records to one worker, which attaches the models** | Built. The replicas' protocol is unchanged. |
| Hosts join within an epoch | Rejected. The pipeline drains instead, and the next epoch has the new owners. |

## Measurements

Virtual machines with 8 Zen 5 cores and 4 workers, connected by user-space tunnels. Times are in ms from a host's receipt of
the model, over 60 steps. "Slowest" is the mean of each step's slowest host.

| 32 hosts | Median host's sum | Slowest sum | Collective | Step | Steps/s, whole run |
| --- | --- | --- | --- | --- | --- |
| First version; two hosts had 50% steal | 41 | 95 | 30 | 123 | 7.7 |
| Again; one such host | 40 | 90 | 27 | 114 | 7.6 |
| Slow hosts excluded, and scoring at idle priority | 39 | 63 | 16 | 79 | 10.5 |

Those two changes were measured together; the unchanged median host suggests that the exclusion is nearly all of the gain.
A host with steal was last in 38 of 60 steps although it had an ordinary share of the members, because its probes alone took
71 ms. Balancing members cannot help it, so it is excluded. Steal moves between machines within minutes: on 8 hosts, one
was excluded, another then had 40%, and that run gave 5.5 steps/s against 7.3 without the exclusion on a quieter minute.
Disabling the exclusion there gave 6.3 and 5.9, and 0.1.0 between them 7.4, so it does not explain why 8 hosts gain nothing.

| Without early visits / with them, one run each | Steps/s |
| --- | --- |
| 32 hosts | 7.7 / 8.8 |
| 8 hosts | 3.7 / 7.1, partly from steal |
| Three regions | 4.4 / 4.7 |

## Distance to the communication floor

The collective takes 16 ms on 32 hosts, where a prototype without arithmetic took 18 to 22. Across regions it takes 47 ms, of
which 40 are the one-way delay. It is no longer the limit.

The limit is the slowest of 27 to 32 hosts in every step. A median host needs 39 ms, and its probes alone 31, because
each host evaluates most of the eight in float64 while its visits compete for the same cores. Even with equal hosts, a step would take
55 ms. Routes that group members by their rules' skills would remove most probes from each host; that was not built.

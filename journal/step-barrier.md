# The barrier at the end of a step

## Problem

On 256 cores, hosts were 58% idle and the rate was 7.2 steps/s, against a goal of 15. We assumed that the step was a
chain of waits that better ordering could overlap. **That was mostly wrong, and the goal is still missed.**

## Method

The reference workload without client traffic, on 32 virtual machines with 8 cores and 4 workers each. Their network is a
user-space tunnel, and the hypervisor took up to 7% of some machines' time. Every process logged its messages and
computations; clocks were aligned by the smallest one-way delays.

Alternating two variants every 6 s could not resolve less than 10%. So each switch was turned on or off **per step** by a
hash of the step number, and the step times, capped at their 98th percentile, were regressed on the switches. One minute
then measures several switches to within 2 to 3 ms each. The method misses effects that outlast a step.

## Where a step goes

Medians over 28 steps, in ms from the orchestrator's first chunk. The first three variants of the next table were on, and
scheduler autogroups off.

| Event | Median worker | Last worker |
| --- | --- | --- |
| First chunk of the model received | 8 | 18 |
| Whole model received | 16 | 35 |
| Forward replies received | 27 | 57 |
| Backward replies received | 43 | 69 |
| Updates filtered | 48 | 78 |
| Sum complete at the orchestrator | | 97 |
| Next step's first chunk sent | | 102 |

A host is idle for half of the step, but its agents, workers and tunnel need about 300 ms of CPU time, most of it in
the 35 ms after the model arrives. In that interval the 8 cores are saturated, so starting one task earlier delays another.
The probe gradients are the largest item: 6.3 per host, at 12 ms each.

## Variants

Change of a step of 110 to 125 ms; one figure per run.

| Variant | Change, ms | Outcome |
| --- | --- | --- |
| Fan-out 6 instead of 3 | -3.7, -2.5 | An inventory key. The default stays, because a larger model pays for each copy. |
| Fan-out 2 | +8.5 | |
| Chunks of 56 instead of 144 KiB | -4.0, +0.9 | Rejected |
| Probe gradients on two threads per worker | -3.9, +2.0, +0.6, -4.3 | Rejected |
| The same with five threads | -0.9, +6.7 | Rejected |
| Visits start when the encoder's chunks have arrived | -2.9, -0.4, -1.9 | Rejected: about 1%, for more states in the worker |
| Ping each member's next node one step ahead | +1.7, +1.3, +3.5, +2.7 | Rejected. A hedged visit rarely ends after the last worker. |
| Scoring starts 25 ms later | +1.1 | Rejected |
| No probe gradients at all, as a bound | -18 | Incorrect by design |

These were compared between runs or intervals, with a resolution of about 10 ms:

| Variant | Result |
| --- | --- |
| 2 or 7 workers per host instead of 4 | 149 against 120 ms; 118 against 114 ms |
| Reno instead of BBR; probe threads at a lower priority than agents | No difference |
| Scheduler autogroups off, which gives the tunnel its priority | About 4 ms less; a property of these machines |
| Steps without a host whose traversals take 1.5 times the median (12 hosts, one with 45% steal time) | 6.8 against 6.4 steps/s, within the noise. The agents on that host still delayed every step. |

Commit `b790fb9` has the threads, the early visits, the pings and the avoidance of slow hosts. On two single 8-core
hosts with 100 members and sampled scoring, early visits and pings changed a step of 150 to 170 ms by about 1 ms. Threads
gave +2.5 ms on one and -17 ms on the other. None was measured on a 32-core host.

Assigning members so that a host needs fewer skills was only simulated. With two candidate hosts per member, the mean
fell from 6.1 to 4.7 gradients per host, but the busiest hosts still needed all 8 and had no less work.

## What did help

The long steps had one cause: a verdict near its limit was repeated in float64 for 30 to 140 ms, on the event loop.
That held the last worker in half of the traced steps. [Repeating only the uncertain samples](veto-precision.md) removed
most of it. With that, faster kernels and fan-out 6, one valid run with client traffic gave 8.6 steps/s.

**That rate did not reproduce.** The full series at commit 2f2161a gave 6.8 to 7.1 steps/s on 256
cores. The table compares its means with the series before this work. Each series had other machines and the versions did
not alternate, so it shows neither a gain nor a loss at 256 cores.

| Cores | Direct, before | After | Sampled, before | After |
| --- | --- | --- | --- | --- |
| 32 | 2.44 | 2.63 | 3.52 | 3.47 |
| 64 | 4.90 | 5.82 | 5.43 | 6.07 |
| 128 | 6.55 | 6.43 | 6.45 | 6.89 |
| 256 | 7.16 | 6.90 | 6.57 | 7.00 |

## What remains

15 steps/s allows 67 ms. The last worker's model and the way back take about 55 ms on this network, before any visit.

- Routes that group members by their rules' skills could remove about 60% of the probe gradients, or 10 ms. Every
  profile edit could then move a member's connections.
- The float64 probe gradient still delays about one step in 20 by 50 to 200 ms.
- One tree per chunk was not built. It can only shorten the time between the first and the last chunk, which was 5 to
  9 ms on 12 hosts.

# Closing steps early

**This design is not in the product.** Commits 07ddbbf and e78ba52 have it, and it was reverted: without the catch-up of missed samples it costs a briefly silent member pay,
and it was not measured with links, protected members or MiniLM.

## Problem

With one node per member, no sibling answers for a straggler. In `workloads/single-node.toml` about one node stops per second, and each
made a step wait for a timeout of more than a second. The rate was under 1 step/s, against 6.0 to 7.0 without stragglers.

## Design

A request ends early when three quarters of its worker's visits have finished, it has had its expected time, and for half of that time neither
has any reply arrived nor has the node answered a ping. The scale is the leader's estimate for that member, with its round trip, and no constant in seconds.
A node that missed its last request gets the whole timeout, so that a longer route is still measured.

Missed samples are not supplied later, so an early deadline costs a member that is briefly cut off. The leader therefore turns it on only while four
members have each missed four consecutive steps within the last 256. One member cannot cause that, and brief delays cannot sustain it.

## Measurements

`guildhall bench --workload workloads/single-node.toml --duration-seconds 30` on 32 cores (AMD EPYC), alternating with the parent commit, each run with a new seed. All runs were valid.
Other tenants of the host delayed the processors by 1 to 23 s in total per run, and by 60 s in the first pair of runs of the variant without the ping.

| Variant | Steps/s | Parent commit | Applied updates per step | Longest gap, s |
| --- | --- | --- | --- | --- |
| Without the ping | 3.1, 2.5, 5.3 | 0.8, 0.9, 1.1 | 208 to 218 | 1.5 to 2.3 |
| **With the ping** | 2.1, 4.4, 3.1 | 0.7, 0.7, 1.4 | 202 to 221 | 1.2 to 3.8 |
| No stragglers, code without the ping | 6.0, 7.0, 6.9 | | 236 to 242 | 0.3 |

The median is 4.2 times the parent's, and 45% of the rate without stragglers. The goal was 85%. The parent applied 179 to 202 updates per step, with gaps of up to 2.2 s.

## What failed

The first variant had no ping. In the simulator, where a computation takes anything from 0 to 50 ms, it skipped healthy members in each of three runs with paused nodes.
Forced on in every step, with a bulk of 30%, it skipped a healthy member in 13 of 150 fault seeds. With the ping, the three runs skipped none, and 1 of those 150 seeds still did.

## What remains

Steps still wait for one or two seconds at times. The probable cause, which was not traced: a node that is delayed by about a second answers a ping
within the timeout, returns, and then gets the whole timeout for both requests of a split visit. Admitting such a node only after it has been slow for many
times its delay should remove that, and could also give a round trip above a second a period. The deadline also starts late, because four members must first miss four slow steps.

Catching up on missed samples, and periods from the first steps on, both change replayed quotas and were not built. Members on links, protected members and MiniLM were not measured.

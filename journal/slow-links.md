# Slow and lossy links

## Problem

The timers were built on simulated links, where a ping never waits behind data and a transfer takes the same time in every visit. On real TCP, a node that is receiving a model answers no ping, and so looked stopped.
With 1% loss at 90 ms, Reno carries about 200 KB/s. A protected visit with the whole model then takes about 7 s, and one with a delta 3.5 s, beside steps of 0.5 s.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| How long may a visit take? | A timeout per attempt; one per visit; one hedge delay plus one timeout | The last. With one timeout in all, the sibling of a distant node that has failed would have no time. A split visit's second request starts that time again, once. |
| Does a reply count after its timeout? | No; while its visit is open | While it is open. The first complete reply closes the visit, so only one share reaches the custodian. |
| What shows that a node on a slow link is running? | A rate estimate and the queued bytes; TCP's acknowledgements; reports of progress | Reports. A rate varies with each loss, and a proxy acknowledges for the node. The agent sends `Receiving` for each 0.1 s of incomplete frames, and the worker sees an upload itself. |
| How long may a transfer stall? | The silence timeout; three seconds | As long as it has progressed, between one and about three seconds. |
| How long may it take? | `max_deadline_seconds`; no limit | That limit, or five times the member's recent transfers, up to 20 s more by default. A member that would miss that too gets no extension. |
| A node that computes for long? | Wait while it answers pings; learn from its late reply | Learn. It costs that member one visit, whereas a hung disk would cost everyone ten seconds. |
| Is a slow transfer hedged? | As any request; never; once | Once, and only if it is slower than the member's recent ones. Siblings usually share the link, and each needs the whole model. |
| Who bears the wait? | The others; the member | Up to two seconds is distance, as before. Longer transfers may take 15% of the time, and the member is skipped as `slow_nodes` meanwhile. |

The leader keeps a debt per member, which drains at 15% of the time. It postpones visits only from the second long transfer on, and above 10 s of debt. So the visits come in short series, in which all but the first can use deltas.
A node that needs 5 s for the whole model and 1.1 s for a delta thus returns to every step after a restart. With a charge for each long transfer, every visit would follow a pause, and would need the whole model again.
A member's repeated overruns of more than two seconds add to the same debt; see [the stalling disk](bugs/stalling-disk-stalls-steps.md).

## What a period cannot do

That lossy link carries less than one delta per step, so no model can be sent ahead: each visit after more than four steps takes 7 s. Keeping 85% of the rate would need a period of 80, and that batch permits about 16.
The others would keep about half of their rate if the member were never skipped. We chose isolation, so **such a member supplies only a part of its quota**. Only fewer bytes or a faster transfer can give it the rest.

Both ends of an agent's link therefore select BBR where the host offers it, which does not slow down for random loss. The design above remains for the other hosts.

Siblings on one link also slow each other down, because a hedge or a later visit sends another node the whole model. At 600 kbit/s, five such nodes completed no visit in 200 s, whereas one node completed ten. That is open: `tests/known_issues/test_shared_links.py`.

## What failed

- **A transfer limit of 1.5 times the recent transfers** cut off the whole model after two visits with deltas, and the step had waited for nothing.
- **Charging every round trip beyond two seconds** skipped up to 344 healthy visits per run of the straggler model. Nodes that were delayed by 2.3 s in the first steps had completed two visits. Only a visit with a reported transfer is charged now.
- **Charging from the second long transfer, whatever the debt,** postponed the node with 2 Mbit/s at the start of one of two runs. It probably received the whole model twice; that run had no trace.

## Measurements

These are single runs with 48 protected members, Reno and emulated links, on five cores of a busy machine. The rate counts all committed steps.

| Code | Loss of one member | Seconds | Steps/s | Longest gap, s |
| --- | --- | --- | --- | --- |
| Release 0.5.0 | None | 40 | 1.90 | 1.1 |
| Release 0.5.0 | 1% | 40 | 0.50 | 14.1 |
| This design | None | 40 | 1.92 | 1.3 |
| Without the free 10 s, charging round trips above about 3 s | 1% | 40 | 1.58 | 3.7 |
| With them | 1% | 40 | 0.77 | 6.5 |
| This design, which charges whole visits above about 2.3 s | 1% | 180 | 1.34 | 9.6 |
| This design, with BBR selected on the agents' links, on an idle machine | 1% | 40 | 2.70 | 1.0 |

The last run was valid, and skipped no member. The following concerns the runs with Reno.
No visit of that member was late with this design, and the runs with loss are invalid because it is skipped as `slow_nodes`. The first 40 s are the worst: the member has no period yet, and its debt is still free.
In the run of 180 s, steps waited for it for 10% of the time after that, in two visits of 16 quotas each among 243 steps. The others ran at 1.6 steps/s between its visits, because the machine was busier than in the runs without loss.
The longest gap is now one transfer of the whole model.

The straggler model has no transfers, and gives the same rates as release 0.5.0 for `single-node.toml` and `2000-members.toml` with seeds 1 to 3.

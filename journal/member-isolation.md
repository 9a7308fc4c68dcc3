# One member must not stall the others

## Problem

Limits counted requests per token, and a member can issue 128 tokens. `experiments/overload.py` reproduced the stalls on release
0.1.0, with 64 connections of one member beside the reference traffic of 400 members.

**Every run shared 32 cores with other work, at load averages of 25 to 370.** Each is a single run of 4 to 20 s. They show whether the
service collapses; they cannot resolve a 10% change of the step rate, or a p99 of 50 ms.

| Flood | 0.1.0, 400 agents: steps/s before, during | Others' read p50, p99 | Now, 2,000 agents: steps/s before, during | Others' read p50, p99 (before) |
| --- | --- | --- | --- | --- |
| 1,000 entries | 1.7, 1.2 | 15 s, 16 s; 4,199 failed; no recovery in 15 s | 1.5, 1.4 | 90, 453 ms (48, 225) |
| Optimizer state | 4.6, 1.3 (mostly expired versions) | 9.7 s, 15 s; 742 failed | 1.4, 1.5 (recent versions) | 54, 408 ms (43, 215) |
| Edits of 32 rules | 4.3, 1.8 | 74, 306 ms | 2.4, 2.3 | 65, 300 ms (34, 133) |

Without training, in the quietest run, floods of old profiles, history, weights, payouts, tokens, refused skills and optimizer states took the
others' read p99 from about 40 ms to 84 to 119 ms, and old balances from 105 to 698 ms. No request failed. The 50 ms target is **not shown**.

## Work is charged in CPU seconds

A fixed price per endpoint would be wrong for another member count, model or cache state. Elapsed time would charge members for distance
and outages. So threads are metered, replicas return their CPU time with each response, and only the event loop's share is estimated, from bytes.

| Wrong guess | Evidence | Change |
| --- | --- | --- |
| Bytes approximate the cost of an optimizer state | 14 requests/s passed and took 0.56 cores of the API servers; others' p99 1.4 s | Meter threads, and fetch the policy instead of a snapshot: 9 requests/s, 0.24 cores, p99 84 ms at a lower machine load |
| A request's cost is complete when it ends | After a 410, its sibling tasks continued uncharged | Charge each cost when it occurs |
| Refusing an upload is free | uvicorn read and discarded 15 bodies of 7 MB per second | Discard at a bounded rate |
| Four running slots bound the concurrency enough | All four start together when the debt is repaid | One at a time while in debt |

A separate reader process would isolate a replica's writer completely, but it would have to follow the uncommitted states, and the simulator
would not cover it. Scans instead share one thread that pauses during the first 30 ms of a store.

## Permanent records

A bucket per server would multiply with servers and restarts. Updating a shared one in every append would put it on each edit's path.
Each process therefore adds to a bucket in etcd once per 16 KB. A member adds at most about 34 MB on its first day and 16 MB on later ones.

"Tightening is always free" is unbounded, because a limit can be lowered without end. Adding a rule or `deny_all` can happen at most 33 times
without loosening, so those are never refused. Lowering a limit has a reserve, and after that the member adds the stricter rule beside the old one.

Not bounded by the budget: each snapshot repeats a member's current tokens, nodes and skills. With all at their limits they take
[120 KB](bugs/snapshots-outside-budget.md), or 40 MB per day for each step/s. Beyond 2 steps/s, the sum can exceed 100 MB.

## The design in release 0.5.0

### Limits of the API

| Limit | Value |
| --- | --- |
| Request body | 64 KiB |
| Skill | 8 MiB and 4,096 examples |
| Profile | 32 rules, whose distinct skills have 8,192 examples in total |
| Validation pool, held-out set | 512 MiB each. The pool may have 2^25 / `sequence_length` examples, but that limit is never below 65,536 or above 1,048,576. The held-out set may have 65,536 examples, as may the pool of a cooperative without pay rules. |
| Members | 6,000, departed ones included |
| Adjustments | 1 MiB per month, including room to revoke each decision with a reason of 60 bytes |
| Unrevoked tokens | 128 per role and member |
| Changes waiting for a step, as during a pause | 16,384 in total, of which 2,048 may be profile edits and 512 may come from one member |
| Permanent records of a member's edits, probes, tokens, enrollments and data changes | A budget of 16 MB, which all servers share and which refills by 16 MB per day. Another 2 MB are reserved for edits that lower a rule's limit. |
| Request headers | 64 KiB, complete within 75 s of connecting or of the previous response |
| Download without progress | 75 s |

The limits on changes never prevent anyone from adding a rule, setting `deny_all`, revoking a credential, leaving the cooperative, recovering an operator token or resuming training.
A step may need further changes first, such as an enrollment. At the limit, each `guildhall training resume` therefore admits another 4,096, of which each member may make 256, including one profile edit.

Each server limits the CPU time of each member's requests, across all its tokens.
Reads, profile edits, other writes and bulk requests have separate budgets, so a member's downloads do not use up the budget for its vetoes. Bulk requests, such as downloads, uploads and settlements, may take 60 s, plus 3 s per uploaded MB.

A member's budgets suffice for about 300 balance reads and 35 profile edits per second. The burst of its bulk requests grows with the number of members. Further requests wait briefly, and then get 429. A member may have 64 pending requests of each kind, but only 16 bulk requests.

An overloaded server runs edits first, and answers excess reads with 503. It always admits a member's only pending read.

Requests without a valid token are limited to 20 per second for each client address and server, in bursts of up to 300.
This limit never refuses a valid token, even from the same address, and only delays `/healthz` and the dashboard's files. TLS handshakes are not
limited, so restrict the port to members' networks, or limit new connections in a firewall.

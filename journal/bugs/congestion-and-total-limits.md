# Congestion aborts steps, and total limits can stall learning

**Found by** the reviewer of the journal (a model). The congestion is fixed, and the total limits remain open.

**Congestion.** If packets repeatedly waited for more than the failure timeout of 1 s, the leader dropped healthy workers and aborted their steps each time.
Each end of a worker's link now counts the silences after which the peer proved alive within four timeouts. With two of them in the last minute, the link gets four timeouts.
The leader also requires that of most workers, because training without a few is faster than waiting for them. One pause, a crash or a lasting partition changes no timeout, and no message changes.

The table shows steps and aborts in 40 simulated seconds with three workers and one seed, while links stall for 1.5 s in every 3 s. A quiet cluster commits about 158 steps.

| Stalled links | Before | After |
| --- | --- | --- |
| Between orchestrators and workers | 69 and 16 | 109 and 0 |
| Between all service processes | 67 and 14 | 80 and 0 |
| All of one worker | 158 and 0 | 158 and 0 |
| One between two workers | 141 and 7 | 124 and 0 |

A failure within a minute of such stalls takes up to four timeouts to detect. Steps also wait for one stalling link between two workers, instead of leaving out one end:
with stalls of 3 s in every 3.5 s, 64 steps committed instead of 140. The first stalls still abort steps, as do those beyond four timeouts.
The timeouts of the election, etcd, the replicas and the custodian do not grow. `tests/orchestrator/test_slow_networks.py` has the tests.

**Total limits.** If all members limit a skill that is not named like its task, nearly all updates are vetoed. Each veto is correct.
Only omitting the task's samples helps, and [deriving that task from the probe](../task-rules.md#a-total-alone-stalls-training) would omit data that members want to train on.
`tests/known_issues/test_total_limits.py` shows it.

# One cut link stopped training beside a healthy worker

**Found by** the independent testers of recorded histories and of protected contributions (models).

| The worker lacked | Symptom and cause | Fix |
| --- | --- | --- |
| A majority of the replicas | Nothing committed. Only the epoch's workers have its models, and the leader repeated their uploads without end. | After three failures per host while the replicas accept steps, the steps are aborted if another worker exists. |
| All replicas | Members with a new probe were skipped as `rule_error`, because the failed download counted as a fault of the rule. | It fails the epoch, and the worker gets its backoff. |
| Its agents and the other worker | Nothing committed. The leader chose between the link's ends by the order of their statuses. | It keeps the end that has the agents, and otherwise the one that did not fail last. |
| The custodian | No protected member trained, because all workers need the same custodian process. | After 8 s, the worker is left out for as long as others reach a custodian. |

The first version compared only whole machines, and always excluded a warming worker first. The original case, whose workers share a machine, still failed.

Excluding every worker without a session key was rejected. A slow custodian also withdraws a worker's key, and must not abort steps.

**Tests.** `tests/orchestrator/test_cut_links.py` and `tests/scoring/test_evaluations.py`.

**Cost.** One field in the worker's status. A worker that cannot load a probe is tried again after each backoff, up to once a minute, and each
attempt aborts the steps in flight. If only an unreachable replica holds a probe, training waits for it.

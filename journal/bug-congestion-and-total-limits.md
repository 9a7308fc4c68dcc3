# Congestion aborts steps, and total limits can stall learning

**Found by** the reviewer of the journal (a model). Both remain open.

**Congestion.** If the leader's packets wait for more than the failure timeout of 1 s, it drops healthy workers and aborts their steps.
In the simulator, links that stalled for half of the time still let steps commit, and all workers returned afterward. A timeout that grows after each reconnection
was not built: a paused worker looks the same, so every later failure would stop commits for longer. A larger `round_trip_seconds` in the topology raises the timeout.
`tests/orchestrator/test_slow_networks.py` shows the recovery and, as an expected failure, the aborts.

**Total limits.** If all members limit a skill that is not named like its task, nearly all updates are vetoed. Each veto is correct.
Only omitting the task's samples helps, and [deriving that task from the probe](task-rules.md#a-total-alone-stalls-training) would omit data that members want to train on.
`tests/known_issues/test_total_limits.py` shows it.

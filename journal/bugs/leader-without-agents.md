# A leader that reached only a worker without agents kept its lead

**Found by** a fault trial that was aimed from the code (by a model). The leader was cut off from one worker and the agents from the other. No step committed until the leader was killed.

**Cause.** A leader yielded only if it reached no worker, and a standby took over only without heartbeats.

**Fix.** A standby also takes over if, for five failure timeouts, it reaches a worker that the leader lacks while the leader has at most half of the ready members that the standby has seen.
If that gains no member, because the agents are really gone, the next takeover waits twice as long.

**Rejected.** Yielding in the leader leaves a single orchestrator leaderless for nothing, since it cannot know what a standby reaches. Taking over whenever the standby reaches more workers
would alternate forever beside a congested worker, which only the leader disconnects. The heartbeat's `agent_count` was the first signal, but it includes a cut connection until its 40 s timeout.

**Later.** That left a leader with more than half of the members in place. A standby now also takes over if it has reached all of the leader's workers and another one for five failure timeouts of one epoch.
A congested worker, which reconnects at once, does not cause that, and each such takeover doubles the time until the next.

**Tests.** `test_leader_that_reaches_only_a_worker_without_some_agents_is_replaced`, and the back-off in `tests/orchestrator/test_election.py`.

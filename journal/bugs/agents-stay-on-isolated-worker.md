# Agents stayed on a worker that the leader could not reach

**Found by** the independent tester of training steps (a model).

**Symptom.** With one worker cut off from the leader, its members were skipped, or training stopped, beside a healthy worker.

**Cause.** That worker kept sending its last route, or an empty one. An agent dialed another worker only while it had no connection.

**Fix.** A worker withdraws its routes after 5 s without a leader. While all routes that an agent receives are empty, it asks another worker every 10 s.
Naming all workers instead was rejected, because every agent would then connect to every worker during any long election.
Agents before 0.4.0 do not search, so a worker without a leader names one worker to each of them every 20 s, in rotation.

**Tests.** `tests/agent/test_connector.py` and `tests/worker/test_agent_routes.py`.

**Cost.** While there is no leader at all, each agent makes one more handshake per 10 s. An older agent can need a minute to find a healthy worker.

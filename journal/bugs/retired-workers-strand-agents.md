# Retiring the original workers left one member in six without an address

**Found by** the third independent operator tester (a model), who added two workers and then removed the first two, as the manual describes.

**Symptom.** A healthy agent whose route had only the original workers stayed `absent` for good.

**Cause.** An agent learned only the workers of its route, while the check of `deploy generate --previous` assumes that it knows all of them.

**Fix.** A worker's first answer to an agent names every worker of its topology. The agent stores them, and tries them when it has no route.

**Tests.** `test_admitted_agent_is_told_every_worker` and `test_worker_outside_the_route_is_found_after_the_routed_one_is_retired`.

**Cost.** One optional field in the first `Route` of each connection.

## Agents of 0.3.0

They ignore that field, but remember the workers of every route. A worker therefore sends them a route of all workers directly before their first real one.
With a real agent of 0.3.0, a worker added and the first two retired, the agent stayed absent for the 60 s that we waited; with the fix it trained on.

The first attempt wrote the two routes separately. The agent woke between them and dialed every worker, which with 2,000 agents would be a reconnection storm. They now share one TLS record.

**Tests.** `test_agent_before_0_4_0_finds_a_worker_outside_its_route` and `test_agents_before_0_4_0_learn_every_worker_but_dial_only_their_route`.

**Still open.** Such an agent stores no address. After a restart, or a change of its data, configuration or certificate, it dials only the `workers` of its `agent.toml`, and so does a later release that replaces it.
If those are all retired, it contacts nothing that the service could change, so the service has no fix. We confirmed the restart with the real agent. `tests/known_issues/test_retired_workers.py` shows it.

# Retiring the original workers left one member in six without an address

**Found by** the third independent operator tester (a model), who added two workers and then removed the first two, as the manual describes.

**Symptom.** A healthy agent whose route had only the original workers stayed `absent` for good.

**Cause.** An agent learned only the workers of its route, while the check of `deploy generate --previous` assumes that it knows all of them.

**Fix.** A worker's first answer to an agent names every worker of its topology. The agent stores them, and tries them when it has no route.

**Tests.** `test_admitted_agent_is_told_every_worker` and `test_worker_outside_the_route_is_found_after_the_routed_one_is_retired`.

**Cost.** One optional field in the first `Route` of each connection. Agents of 0.3.0 ignore it, so the manual gives an order of the hosts for them.

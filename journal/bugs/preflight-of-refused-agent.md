# The preflight of a refused agent of 0.3.0 passed

**Found by** the third independent operator tester (a model), after an upgrade.

**Symptom.** The workers refused an agent that cannot supply noise, but the preflight on that node reported that they accept it.

**Cause.** That release's preflight does not send the node's disclosure, and the workers accept its agents with `disclosure = "members"`.

**Fix.** A worker remembers the nodes whose latest agent it refused for that reason, and answers their earlier preflights with it. Refusing every such preflight was rejected, because it would fail on nodes that train.

**Test.** `test_preflight_before_0_4_0_fails_while_the_agent_of_its_node_is_refused` in `tests/worker/test_agent_routes.py`.

**Cost.** That preflight still passes until the agent has tried to connect, and fails after a change of `disclosure` until the agent has connected again.

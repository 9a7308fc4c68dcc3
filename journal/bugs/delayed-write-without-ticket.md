# A delayed write without a ticket overrode a later decision

**Found by** the developer of [tickets](delayed-writes.md) (a model), as their limit. The client of release 0.3.0 sends none.

**Symptom.** A write timed out on its way to the API server, the caller made the opposite decision, and the first write then took effect.

**Cause.** The server ordered such a write by its arrival.

**Fix.** A request cannot have been sent before its connection was accepted or last answered. If its subject was written more than 2 seconds after that,
the request gets 503. A caller that is still waiting repeats it, as it does after any 503.

**Rejected.** Without the 2 seconds, a server's slightly outdated view would refuse consecutive writes through different servers.
Requiring tickets would break every program that was written for release 0.3.0.

**Limit.** A proxy that ends TLS has its own connection to the server. A request that it holds is the same as a new one, so only a ticket can order it.

**Tests.** `test_write_without_a_ticket_that_is_delayed_on_its_connection_is_refused`. `tests/known_issues/test_service.py` shows the limit.

**Cost.** A write without a ticket on an idle connection takes one more etcd read, and one 503 if its subject was written meanwhile.

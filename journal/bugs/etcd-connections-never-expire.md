# A service process kept the etcd connections of its busiest moment

**Found by** a developer (a model) who traced the [growth of the services' memory](../service-memory.md#what-grows).

**Symptom.** After a burst of 64 concurrent writes, an API server had 173 connections to etcd, and still all of them after 35 s with ten reads per second.

**Cause.** aiohttp reuses the connection that has been idle longest, so a few requests per second keep a whole pool from expiring.

**Fix.** Requests rotate among the four connections to a member that became idle last, and the others expire after 15 to 30 s.
After such a burst on two servers, they went from 160 and 133 connections to 14 and 13. We did not repeat the runs of an hour.

Reusing only the latest connection would leave no spare one. The probe of a stalled leader would then need a TLS handshake, which could start a needless election on a busy host.

**Test.** `test_sequential_requests_leave_the_connections_of_a_burst_idle_so_that_they_expire`. As a known issue it expected one connection in use; it now expects the four.

**Cost.** A later burst repeats the handshakes, as the first one does. aiohttp has no option for the order, so the connector reorders its private `_conns`, and the package requires aiohttp 3.14 or a later 3.x.

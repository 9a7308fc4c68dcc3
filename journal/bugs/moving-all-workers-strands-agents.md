# Moving all workers at once left the agents without an address

**Found by** the second independent operator tester (a model), who followed the manual. No agent reconnected.

**Cause.** Agents learn addresses only from a worker that has the leader, and the two topologies shared no worker.

**Fix.** `deploy generate --previous` refuses an inventory that keeps no worker's address and port.
The first version exempted `--new-authorities`, on the assumption that nodes then enroll again. The third operator tester (a model) showed that the documented `node renew` changes no address.

**Test.** `test_regeneration_keeps_a_worker_address_that_the_agents_know`.

**Cost.** Moving all workers takes two changes.

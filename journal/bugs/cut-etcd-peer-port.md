# One cut etcd peer port blocked the healthy majority

**Found by** the independent tester who checked recorded histories (a model).

**Symptom.** While one replica's etcd peer traffic was dropped, the other two answered no read for 9 s at a time.

**Cause.** The guard replaced the lagging member through the client port, which still worked. The outages began with those membership
changes. That etcd waits there for its dials to the removed member is an inference.

**Fix.** A replica changes the membership only after it has connected to its peer's etcd peer port. Otherwise its pause reason names the port.
A cut of only the inbound connections is not detected, but six such cuts of 40 s, with two replacements each, delayed no read by a second.
With the check removed, two of three cuts of the outbound connections blocked reads for 9 s.

**Test.** `test_replica_that_cannot_reach_the_peer_ports_changes_no_membership` in `tests/ledger/etcd/test_supervisor.py`.

**Cost.** One TCP connection per rejoin.

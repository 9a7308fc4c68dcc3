# A small node earned the quota of withdrawn data

**Found by** the second independent tester of clients (a model).

**Symptom.** A member withdrew consent on its node with 3,100 rows. Its node with 100 rows supplied the whole quota, and earned 6 to 10 times its due.

**Cause.** A quota counts every enrolled node, and a visit fell back to any usable one.

**Fix.** A worker skips such a member as `small_nodes` often enough that its usable rows are used at most twice as often as the median member's. A quarter of
those rows is exempt, so a short outage, or one beside a large node, costs nothing. Recording a silent node as empty was rejected: it
needs a ledger event per outage, and misses a node that is connected but unusable.

An independent review (by a model) found four gaps in the first version. It restarted in each epoch, and its bucket drained only during
an outage. It counted a slow or unprotected node as usable although no visit chose it. Its skips had the reason `absent`, so a rare visit
also counted as a return, which prevented the pause on convergence. The limiter now outlives epochs, drains in every visit, and charges the nodes
among which the completed attempt was chosen, hedges included. Beyond their limit, a visit chooses among all usable nodes.

**Test.** `tests/worker/test_fallback.py`.

**Cost.** Steps wait for a large, slow node that only small ones could replace. A small protected node cannot fill the minimum group of the shares in every step.
A member whose remaining nodes are small misses steps, and does not add to the minimum group in them. The count is in a worker's memory,
so the exemption starts again on another or a restarted worker, and an audit cannot check it.

# A small node earned the quota of withdrawn data

**Found by** the second independent tester of clients (a model).

**Symptom.** A member withdrew consent on its node with 3,100 rows. Its node with 100 rows supplied the whole quota, and earned 6 to 10 times its due.

**Cause.** A quota counts every enrolled node, and a visit fell back to any usable one.

**Fix.** A worker skips such a member as `absent` often enough that its usable rows are used at most twice as often as the median member's. A quarter of
those rows is exempt, so a short outage, or one beside a large node, costs nothing. Recording a silent node as empty was rejected: it
needs a ledger event per outage, and misses a node that is connected but unusable.

**Test.** `tests/worker/test_fallback.py`.

**Cost.** A member whose remaining nodes are small misses steps, and does not add to the minimum group in them. The count is in a worker's memory,
so the exemption starts again in each epoch, and an audit cannot check it.

# A period made a protected node refuse every visit

**Found by** the independent core tester (a model).

**Symptom.** With a quota of 560, a distant protected node with 2,100 rows received a period of 2. Every later visit was a `node_error`, also after the delay had ended.

**Cause.** A protected node refuses a visit of more than half of its rows, but the leader chose periods without regard to rows. A refused visit measures no round trip, so the period never ended.
The nearby members' larger quotas in the other steps, and the rotation of quotas, could cross the same limit.

**Fix.** `GroupSchedule.max_quotas` has the largest visit that each member with a protected node accepts. It limits that member's period, the others' periods and the rotation.

**Test.** `test_periods_enlarge_no_protected_visit_beyond_its_nodes_rows` in `tests/orchestrator/test_minimum_group.py`.

**Cost.** The others wait longer for a distant member while a protected node has few rows for its quota. With the default policy and model, every protected node has enough.

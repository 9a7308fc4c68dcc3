# Too many members made settlement impossible

**Found by** a model's review of the assumptions about etcd. By calculation, no month could settle above 7,000 to 23,000 members.

**Cause.** A settlement lists every member that was ever admitted in one value, and etcd limits a request to 1.5 MiB.

**Fix.** Admissions and cooperative files are limited to 3,000 members. That fits with the longest identifiers, the largest revenue and a full list of adjustments.

Settlements later [moved to the replicas](../settlement-store.md), which raised the limit.

**Test.** `tests/ledger/test_capacity_limits.py`.

**Cost.** A larger existing ledger still opens and readmits, but admits no new member.

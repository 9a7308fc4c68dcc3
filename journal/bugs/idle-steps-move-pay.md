# Steps in which nobody could earn moved pay to newcomers

**Found by** the independent money tester and the independent upgrade tester (both models).

**Symptom.** After 450 steps that applied no update, a new member received up to 5.9 times a founder's amount. Steps of release
0.1.0, which have no sample counts, had the same effect.

**Cause.** The published formula divided a member's values by all steps in which it was enrolled. Founders were enrolled in the idle
steps and the newcomer was not.

**Fix.** Version 2 of the rule counts only steps that add applied samples. A settlement stores its `rule_version`, so the audit
reproduces earlier ones, and every unsettled month uses version 2. Snapshots count idle entries from record format 4 on. For earlier
records, `ledger/months/idle_entries.py` reads the steps of the counted months.

**Rejected.** Scaling a month's steps by its share of applied samples needs no new counter. By calculation, it pays a member that
joins after a long run of idle steps 3.5 times too much in the next month. Rewriting old snapshots at the upgrade would make the
downtime grow with the ledger.

**Tests.** `tests/accounting/test_idle_steps.py`, including random months against the independent formula.
`tests/e2e/test_upgrade.py` settles and audits a month that counts idle steps of release 0.3.0.

**Cost.** One array comparison per step and a new snapshot field. After an upgrade, an API server scans the earlier records of
the counted months when it starts, and etcd keeps the result. Only a settlement during that scan still waits for it.

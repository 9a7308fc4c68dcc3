# Revoked nodes counted toward a member's limit

**Found by** an independent review of the code (by a model).

**Symptom.** A member that had enrolled and revoked 64 nodes was told that it had 64, and could enroll no new one.

**Cause.** The limit counted the member's table of nodes, which keeps revoked ones because entries refer to them.

**Fix.** The limit of 64 counts nodes with a certificate. The table is limited to 256 IDs, and a revoked ID can be enrolled again.
Every log of an earlier release meets both limits, so it replays unchanged.

**Test.** `tests/accounting/test_control.py`. **Cost.** A member's nodes can take up to four times as much of each snapshot.

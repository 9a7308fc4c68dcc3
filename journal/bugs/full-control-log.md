# The limit on waiting changes blocked its own remedy

**Found by** the independent access and step testers (models).

**Symptoms.** After a long pause in which the nodes' data grew, no step began although all agents were connected. `token recover` and a rule beside `deny_all` were refused.

**Cause.** Only a step drains the waiting changes. It needs nodes whose data is recorded, and that record is itself a waiting change.

**Fix.** When nothing else pauses training, the leader records each node's data once beyond the limit. Each resumption by the operator admits a bounded reserve of any changes, such as enrollments.
Token recovery, reconciliation and every added rule are exempt.

**Rejected design.** A step without visits would also drain the log. After a restart it would end the workers' warm-up, so the first members to connect would train alone.

**Test.** `tests/e2e/test_waiting_changes.py` and `tests/ledger/test_admission.py`.

**Cost.** A step's record can hold 4,096 more events per resumption.

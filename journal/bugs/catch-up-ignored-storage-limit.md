# A replica at its storage limit kept growing

**Found by** the independent ledger tester (a model).

**Symptom.** One replica with `max_storage_bytes` of 2 MB held 3.2 MB a minute later, while the other two kept committing.

**Cause.** It refused new steps, but then copied their records from its peers. The repair of records and assets had no check either,
and that of weights checked only before a whole pass.

**Fix.** At a limit, a replica copies no missed steps, and repair checks the limit before each absent file. It still verifies its history,
replaces damaged files and applies the retention policy, which can free the space.

**Test.** `test_replica_at_its_storage_limit_copies_nothing_until_the_limit_is_lifted` in `tests/ledger/replica/test_server.py`.

**Cost.** A replica that is full and behind answers no reads of the current head. The majority that stored the head does.

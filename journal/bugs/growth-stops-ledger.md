# One failure during a change from three replicas to five stopped the ledger

**Found by** the independent ledger tester (a model), which killed one replica when the voters changed. Nothing committed until that replica ran again.

**Cause.** The fourth etcd member raises the quorum to three, and starts only after one more commit has confirmed the configuration. With one of the three down, that commit needed the member's own vote.

**Fix.** A replica adds its member only while enough others answer for the enlarged quorum. Otherwise the ledger keeps committing with three members, and the new replica's status names the stopped one.
An addition for another replica does not wait: a restarted replica must make it before it can replace its own member, so both would wait for each other.

**What remains.** A failure between that check and the commit still stops the ledger. While the replica is away, the change can be neither finished nor undone. Learners in etcd would remove the first case.

**Tests.** `tests/ledger/etcd/test_growth.py`, and two expected failures in `tests/known_issues/test_replica_changes.py`.

# Healthy replicas imported the history of a disk from before a restore

**Found by** the independent ledger tester (a model).

**Symptom.** After a restore, one replica started on its old disk. The other two copied the abandoned steps from it, all three
reported that they were ready, and no step ever committed again.

**Cause.** A replica took the head of any request for committed, including the head in a peer's repair request. It also
ignored a head from etcd that was older than its own, so the old disk was never compared with the ledger.

**Fix.** A replica follows only heads that it has read from etcd, or that come with steps of etcd's current generation.
After a start it serves, repairs and deletes nothing until such a head continues its stored history. A store that is ahead of
etcd is refused.

**Test.** `test_disk_that_is_ahead_of_etcd_is_refused_unchanged_and_affects_no_peer` and
`test_higher_epoch_of_another_generation_is_fenced` in `tests/ledger/replica/test_history_verification.py`.

**Cost.** Each replica reads the head once a second, and up to five more times while it lags. A starting replica needs one
answer from etcd before it serves a read.

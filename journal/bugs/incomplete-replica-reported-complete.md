# An incomplete replica reported no pending repairs

**Found by** the independent upgrade tester (a model), as a part of the loss of models during a replacement of all disks.

**Symptom.** `ledger status` could show no pending repairs for a replica that still lacked files. An operator who waited for that
and replaced the next disk could destroy the last copy.

**Cause.** The count was the length of the repair queue. That is empty before a replica has read the head, while it copies
records, and before it has listed the assets. A restart also left out the segment of the latest steps, which count as uncommitted until etcd confirms them.

**Fix.** The count is at least 1 unless the replica's last read of etcd succeeded and it holds that head. It includes unchecked assets
and every stored segment. The scrubber now queues only damaged assets, so it no longer raises the count of a complete replica.

The first version of the fix missed the segment of the latest steps. Rereading the recovery code showed it.

**Test.** `tests/ledger/replica/test_pending_changes.py` compares a new disk's files at the first count of 0. See also
`test_replica_that_restarts_before_it_has_copied_the_latest_weights_copies_them`.

**Cost.** A replica that lags or cannot reach etcd reports a pending repair. The content of weights files is still checked only by the scrubber and by reads.

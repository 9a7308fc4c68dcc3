# An older etcd made intact disks count as corrupt

**Found by** the fourth independent tester of the operator's tools (a model).

**Symptom.** A ledger ran with etcd 3.5 from `PATH`, and restarted with a `PATH` that lacked it. The replicas used the unpacked 3.4, and `ledger status` told the operator to restore a backup,
which would have discarded every later entry.

**Cause.** The check of a database took every exit of etcd for corruption, including its refusal of a later release's data.

**Fix.** That refusal is a storage error, like a full disk. The replica's log still counts, and the status names the executable and the remedy.
Recording the release in the data directory was rejected, because existing directories have no such record.

**Test.** `test_database_of_a_later_etcd_is_not_corrupt` uses a mock executable. The tester's script passed with etcd 3.4.23 and 3.5.16.

**Cost.** None.

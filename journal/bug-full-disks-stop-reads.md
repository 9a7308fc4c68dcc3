# Reads stopped when two disks were full

**Found by** the independent ledger tester (a model).

**Symptom.** Another file filled two of three disks, and reads failed within 30 s.

**Cause.** etcd writes a snapshot every 500 entries, and exits if that fails. Every read needs a majority of etcd members.

**Fix.** A replica holds 80 MB in an unnamed file, and releases it when less than 16 MB are free. That covers etcd's snapshots and one
rotation of its log. The step store cannot take the space, because it stops at `min_free_bytes`.

A program that keeps writing takes the released space too, and reads then stop as before. Serving reads without etcd was rejected, because
they could go backward. Reads that bypass etcd's log would need no space, but can be stale after a process pause. Releasing the reserve in parts
does not help, because the other program takes each part before etcd does.

**Test.** `tests/ledger/etcd/test_disk_reserve.py`.

**Cost.** 80 MB of disk space per running replica.

# Replicas whose disk writes hung were reported as ready

**Found by** a developer (a model), from a lead, by delaying each `fsync` of two replica processes but not of their etcd.

**Symptom.** No step committed, yet `ledger status` showed three ready replicas and exited with 0. `status` said "running" for the first 30 s.

**Cause.** A replica reported only writes that had failed. A hung write also stops the head, so the replica did not seem to be behind.

**Fix.** A replica reports a write that has lasted 10 s as its pause reason. An API server counts such a replica like an unreachable one when it explains a stalled head.

**Test.** `test_status_reports_a_disk_write_until_it_completes` in `tests/ledger/replica/test_server.py`, and `tests/api/test_monitor.py`.

**Cost.** A disk that needs over 10 s for one write makes its replica not ready meanwhile. A hang shows only once the replica tries to write.

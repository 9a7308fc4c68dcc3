# A replica counted as ready without its history or its etcd member

**Found by** the independent upgrade, ledger and operator testers (models).

**Symptom.** Replacing three disks in turn lost retained models, although `ledger status` showed three ready replicas before each
step and `down` allowed each stop. `ledger status` also exited with 0 while two etcd members hung or could not start.

**Cause.** `ledger status`, `down` and `cluster up` each had their own definition of ready, and `host up` and `ledger replace` had none.
The guard gave a reason only when a recovery was blocked.

**Fix.** `cluster/readiness.py` decides for all five commands: the etcd member serves, and the store accepts steps, has the head and has no
pending repairs. The guard reports a member that does not serve, with its last error.

**Tests.** `tests/cluster/test_readiness.py`, with a replica whose repair is blocked, and with suspended etcd members.

**Cost.** `host up` waits up to 30 s for its replica. A file that every replica has lost keeps all of them from being ready, so `down` and
`replace` then need `--force`.

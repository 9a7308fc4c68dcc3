# One newer orchestrator made an older ledger unreadable

**Found by** the independent upgrade tester (a model).

**Symptom.** A 0.3.0 orchestrator was started once against a running 0.2.0 ledger. Afterward, no 0.2.0 process could read the ledger.

**Cause.** The election rewrote the head in the new format. It involves only etcd, which checks no release.

**Fix.** An election that would upgrade the head first needs an answer from a majority of the replicas. Those of another release
refuse the connection, so the orchestrator logs the reason and writes nothing. `model change` uses the same election.

**Test.** `tests/ledger/test_head_upgrade.py`.

**Cost.** One request to the replicas, in the first election after an upgrade.

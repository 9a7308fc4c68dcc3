# The printed procedure for new authorities stopped the ledger after a lost machine

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** The operator replaced a lost machine and the authorities in one `deploy generate`, and restarted all hosts as its output said. The ledger then waited for the lost replica.

**Cause.** The ledger still listed the lost voter, and a recovery of three replicas needs all three.

**Fix.** The command refuses new authorities together with other replicas, and names the order.

**Test.** `test_new_authorities_are_refused_together_with_other_replicas`.

# A ledger that lacked one old model could never replace a lost machine

**Found by** the independent testers of the ledger and of the operator's tools (both models).

**Symptom.** `deploy apply` waited without end for the new replica to become complete.

**Cause.** A replica accepted the loss of a file only if every peer answered that it lacked it, and the dead replica never answers. The survivors knew of the loss, but did not tell a peer.

**Fix.** A replica with a loss mark answers a peer with `KnownLossError`. The peer still asks all others, and adopts the mark if none has the file. One mark suffices, because it is only ever set after all replicas have answered, and every scrub asks again.

**Test.** `test_new_replica_becomes_complete_beside_a_lost_model_and_a_dead_replica`.

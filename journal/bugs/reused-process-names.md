# A regenerated deployment gave one name to two machines

**Found by** the independent testers of the ledger and of the operator's tools (both models).

**Symptom.** A failed replacement could not be redirected to a third machine, a replica with an old disk polled retired addresses, and a new worker stayed idle or stopped training for 60 s.

**Cause.** `deploy generate --previous` took the lowest name that the previous files lacked. Incarnations, the guard's peers and the workers' connections are all keyed by name.

**Fix.** A new process is named after a hash of its address and port, and existing names stay. A counter in the admin directory would not do, because two outputs of the same previous files would get the same number. A local cluster keeps counting, since it has one directory and never reuses a name.
A worker also tells the leader when an unreachable peer leaves the configuration, because that peer may be added again at the same address.

**Cost.** New names are less readable.

**Test.** `test_name_denotes_one_endpoint_in_all_generations_and_their_branches` and `test_removal_of_an_unreachable_worker_is_reported`.

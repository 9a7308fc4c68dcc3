# The status said "running" while a majority of the replicas hung

**Found by** the third independent tester of clients (a model), which stopped two of three replica processes but not their etcd.

**Cause.** The status repeated the leader's reason, and the leader has none while its requests are still pending.

**Fix.** If no majority has answered an API server and no step has committed for the leader timeout, the status and the explanation name the unreachable replicas.

**Test.** `tests/api/test_monitor.py`.

**Cost.** An API server that alone is cut off from the replicas gives this reason during another pause too.

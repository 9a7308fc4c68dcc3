# One stoppage sent several `node.stopped` events, and a readmission sent one for a healthy node

**Found by** the independent money tester and the independent tester of the clients (both models).

**Cause.** Without a leader's list of connected nodes, a new API server took "unknown" for "recovered", so another one announced the stoppage again. The time of a stoppage also included the time in which the member was removed or the node revoked.

**Fix.** An announced stoppage stays announced while the list is unknown, and only an enrolled member's unrevoked node can be stopped.

**Test.** `test_stoppage_is_not_announced_again_after_a_time_without_a_leader` and `test_time_without_membership_is_no_stoppage`.

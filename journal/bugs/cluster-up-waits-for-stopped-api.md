# `cluster up --name` waited three minutes for an API that could not answer

**Found by** a model that started only the replicas of a local cluster.

**Cause.** The command always waited for the API, even if no API server or no majority of the replicas was running.

**Fix.** In that case it waits only for the started processes, like `host up`, and names the stopped ones that the API needs.

**Test.** `test_cluster_up_does_not_wait_for_an_api_that_cannot_answer`.

**Cost.** None.

**Review.** An independent reviewer (a model) showed that a stopped ledger needs more replicas than a majority, which the command now counts.
Another showed that replicas which run, but still await that recovery, count as a quorum. If a bare majority runs, the command therefore asks whether its etcd members serve.

# A second node on the same file caused a discount for repeats

**Found by** the second independent testers of clients and of the core (both models).

**Symptom.** A member that served one file from two nodes was discounted by 18 to 28%.

**Cause.** Visits alternated between the nodes. Each has its own order of samples, so rows did recur within a pass.

**Fix.** Of a member's nodes with the same rows, the oldest is always tried first. Excusing recurrences between such nodes was rejected, because digests are unverified.

**Test.** `test_node_with_the_same_rows_is_only_a_standby` in `tests/worker/test_fallback.py`.

**Cost.** Such nodes no longer share the load.

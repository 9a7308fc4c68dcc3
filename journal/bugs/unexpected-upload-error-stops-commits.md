# An unexpected error in an upload stopped all commits

**Found by** the design review (a model), by reading. A test with an injected `MemoryError` confirmed it.

**Symptom.** The leader waited for the worker's answer for good. No step committed, and the status gave no reason.

**Cause.** The worker's task answered only after success or a `GuildhallError`. The leader's stall timeout covers only steps without scores.

**Fix.** The worker logs any other exception and answers with `UnavailableError`. The leader then shows the cause as its pause reason, and tries another worker.
We added no timeout: each of the task's requests has one, and the worker's heartbeats cover the rest.

**Test.** `test_unexpected_error_is_returned_as_one_that_another_worker_may_not_have`.

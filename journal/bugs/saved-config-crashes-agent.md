# Saving `agent.toml` during a pause ended the agent

**Found by** the independent tester of clients (a model).

**Symptom.** Five of eight paused agents whose files were saved meanwhile exited with `RuntimeError: TaskGroup ... is shutting down`.

**Cause.** The answer to a ping found the change and began to end the service's task group. The connection then took the visit behind that ping, and started a task in that group.

**Fix.** Such a request is dropped. A flag that the first queued error sets was not enough, because the group also ends by cancellation and by a task's own error.

**Test.** `test_request_behind_the_ping_that_finds_a_saved_configuration_raises_no_other_error`.

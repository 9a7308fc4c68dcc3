# A valid save of the configuration was logged as an error

**Found by** the third independent tester of clients (a model).

**Symptom.** From the second save of `agent.toml` on, the agent logged a warning with a traceback, and reloaded up to 30 seconds late.

**Cause.** The fix for [errors in a saved configuration](configuration-error-ends-agent.md) caught every exception, including the one that signals a change.

**Fix.** The retry loop passes that exception on.

**Test.** `test_valid_saves_are_not_reported_as_errors`.

# `node data` said that a valid file had no examples

**Found by** the independent first user (a model).

**Symptom.** It did so until the agent had run.

**Cause.** The command read only the agent's index.

**Fix.** Without a current index, the command builds a temporary one.

**Test.** `test_rows_and_tokens_are_counted_before_the_agent_has_started`.

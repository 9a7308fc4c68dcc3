# A resumption ran fewer than 200 steps

**Found by** the independent steps tester (a model), which counted 198.

**Cause.** The first measurement after a resumption also counted up to 15 steps from before it.

**Fix.** A resumption sets `Convergence.min_step_count` from its own step. Records before format version 4 replay as before.

**Test.** `test_resumption_runs_200_steps_after_steps_that_only_recorded_changes`. **Cost.** Up to 16 more steps per resumption.

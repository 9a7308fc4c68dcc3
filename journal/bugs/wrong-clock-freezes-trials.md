# One worker's wrong clock stopped a trial that was still reported as running

**Found by** the independent tester of recorded histories (a model).

**Symptom.** After a worker's clock had been two days ahead, the trial measured nothing, and starting the same draft again changed nothing.

**Cause.** The worker moved the trial to the ended ones by its own clock, and the API server derived the state from the timestamps.

**Fix.** The move stores `is_expired`, so every process sees the same state, and the member can start the trial again.

**Test.** `test_trial_that_a_wrong_clock_has_ended_is_reported_as_expired_and_starts_again`.

# A member that returned from a pause did not resume converged training

**Found by** the independent tester of the training step (a model).

**Symptom.** One of three agents was paused, the others converged, and the agent continued within 40 s. No step ran for an hour.

**Cause.** Its one `late` entry marked the member as failing, and only a new connection removed that mark.

**Fix.** The mark also ends when the member's nodes are ready again. A node that answers pings but no request is ready again after every failure, and would keep steps running during the pause.
So only four returns in a row count, until the member takes part again.

**Test.** `test_late_member_is_tried_again_when_it_answers_pings_unless_it_always_fails`.

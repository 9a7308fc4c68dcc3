# A diverged model committed empty steps without a reason

**Found by** the independent tester of the steps (a model).

**Symptom.** After ten steps without clipping, every entry was `invalid`. Steps kept committing, and `status` gave no reason.

**Cause.** An update that overflows counts against its member, and nothing noticed when that happened to all members.

**Fix.** The leader begins no step once the last 64 updates of every member that can contribute were invalid, and names the remedies.
Any control event, change of the connected nodes or new leader restarts the count, so the pause needs no applied update to end.

**Test.** `test_training_pauses_until_a_change_only_if_every_member_stays_invalid` in `tests/orchestrator/test_stalled_training.py`,
and `test_diverged_model_begins_no_step_until_the_next_change`, which also covers the pipeline.

**Cost.** Two array operations per step on the leader.

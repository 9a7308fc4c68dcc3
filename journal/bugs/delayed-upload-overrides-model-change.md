# A delayed upload replaced the validation pool of a later model change

**Found by** the independent tester of recorded histories (a model).

**Symptom.** A proxy delivered a timed-out upload after `model change`. The pool then lacked the new task, and nobody saw the response.

**Cause.** A model change replaces the pool and the held-out set within a step's commit, which writes no ticket.

**Fix.** For these two subjects, a ticket from before the step of the latest model change gets 412. That reads one cached record, and needs no change to the commit.

**Test.** `test_delayed_upload_does_not_override_a_model_change`.

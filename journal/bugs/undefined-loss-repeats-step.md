# One member's update made the loss undefined, and the step repeated forever

**Found by** the independent tester of models and the reviewer of the journal (models), by reading. The simulator reproduced it.

**Symptom.** With a custom model whose loss is undefined at some finite weights, every epoch aborted, and no message named the member.

**Cause.** Updates are scored after they have been summed, so a failed score could only abort the step. The next attempt visited the same member.

**Fix.** After such an abort, the leader has the next 1,024 steps scored before their sums. An update with an undefined loss is then skipped as `invalid`,
and the worker logs its member.

Saturating the score was rejected, because the update would stay in the model. Skipping a named member was rejected too, because it would also
discard valid updates, and another host's held-out loss can fail the epoch before any score names the member.

**What remained.** A protected update is never evaluated alone, and a sum can be undefined although each of its terms is not. [A later fix](undefined-sum.md) covers both.

**Test.** `tests/testing/simulator/test_undefined_loss.py`.

**Cost.** None until a loss is undefined. Scoring then no longer overlaps the next step, and there is one abort per 1,024 steps or new leader.

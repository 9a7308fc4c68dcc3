# The best version ignored rising losses of a trained model

**Found by** the independent steps tester (a model). After a replacement of the held-out set, the best version had a loss of 0.659,
and retention had deleted a version with 0.287.

**Cause.** Each task's loss was clipped to its first measured value, to ignore the drift of a task without data. After a replacement or
a model change, that value is already a trained loss.

**Fix.** The bound is at least the loss of uniform predictions. `Decimal.ln` computes it, because replicas must agree on every bit.
A measurement series that an earlier release began keeps its bound until the held-out set or the model changes.

**Test.** `test_best_version_counts_a_rise_above_the_first_loss_of_a_trained_model`. **Cost.** A replayed rule of record format 4.

# The recomputation had no lower bound for a protected score

**Found by** the independent document reviewer (a model), by reading the checker.

**Symptom.** A protected score that was too low by any amount passed the fault tests and the benchmark. The integration test compared only the members' sum, within 3%.

**Cause.** The checker treated the curvature term as random, and tested only that it is not positive.

**Fix.** The directions' seeds follow from the step's number, so the float64 reference now draws the same rows, labels and signs, and recomputes each score.
The tolerance is 2e-7 plus the effect of fixed-point rounding. The system draws with float32 probabilities, so after a mismatch the reference also tries
the draws with their uniform numbers moved by up to 1e-5. No wrong score was found.

**Tests.** `test_recomputation_accepts_a_protected_score_and_refuses_a_lower_or_higher_one`. The integration and fault tests with protected members use the check.

**Cost.** None to the product.

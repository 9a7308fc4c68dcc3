# Large task weights exceeded the promised score error

**Found by** the independent model tester (a model), with the product's functions.

**Symptom.** With a task weight of 100, scores differed from float64 by up to 6.8e-7. The promise is 2e-7.

**Cause.** Rounding errors grow with the samples' weights. A float32 check that had passed with other weights stayed in force, and even a float64 pass
received the parent weights plus the update rounded to float32.

**Fix.** An evaluation whose sample weights total more than 4 runs in float64, from the unrounded sum. In the test, the largest error is now 6e-8.

**Test.** `test_scores_with_large_task_weights_match_float64`.

**Cost.** Such a policy makes each step's validation passes slower. Without task weights, the total is near 1.

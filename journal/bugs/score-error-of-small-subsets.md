# The gradient of a small subset exceeded the promised score error

**Found by** a fault test that recomputes every step of six members. One score of -0.077 was 2.08e-7 from float64. The promise is 2e-7.

**Cause.** A subset of fewer than 16 samples had its losses in float64, but its gradient in float32. Six members make large updates, and the score
multiplies the gradient's error by the update. We first suspected the float32 update and the checker's float64 second moment, and were wrong.
These are the parts of the error in 142 scores of the same workload:

| Part | Root mean square | Largest |
| --- | --- | --- |
| The whole error | 1.9e-8 | 8.9e-8 |
| **The subset's gradient in float32** | 1.9e-8 | 9.6e-8 |
| The update in float32, which the checker recomputes in float64 | 6.8e-9 | 2.4e-8 |
| The draw's gradient in float32 | 4.2e-9 | 2.0e-8 |
| The dot product | 1.2e-9 | 7.0e-9 |
| The subset's gradient in float64, rounded once | 1.2e-10 | 4.3e-10 |

**Fix.** A subset whose losses need float64 also gets its gradient in float64. That is one pass over four samples per step. The test and its tolerance are unchanged.

**Test.** `test_gradient_of_a_small_subset_is_rounded_only_once`.

# Constant scores had a correlation

**Found by** the independent tester of libraries (a model). Three scores of 0.7 gave 0 or -1.

**Cause.** torchmetrics takes the rounding error of a mean for variance.

**Fix.** `measure_pearson` returns NaN if the minimum equals the maximum.

**Test.** `test_pearson_is_nan_for_constant_scores`.

# The lossless training test ignored discounts

**Found by** CI, where `test_lossless_training` once had a relative error of 0.0019 against a limit of 0.001. The independent
models tester (a model) diagnosed it.

**Cause.** The test turned clipping off but kept the default pay rules, and its reference applies no discount. Which samples the
first step uses depends on timing, and some orders give a member a small discount in step 3. An offline replay with a discount of
3/1000 gives errors of 0.0017 to 0.0019. The first guess, float32 rounding, was wrong: without discounts it stays below 3.3e-5.

**Fix.** The test sets pay rules that cannot discount, and asserts that no entry has a discount. Its tolerances, step count and
workload are unchanged. `RecordedRun.verify_steps` covers discounted updates in the other integration tests.

**Cost.** None; only the test changed.

# A replaced held-out set looked like a worse model

**Found by** the dashboard's tester (a model). One line joined 100% and 82%, beside "not learning". The chart's first point also drifted, and the table had no starting value.

**Cause.** A point did not say on which samples it was measured. The warning's 200 steps counted from the model's start, although the best losses restart with the set. The first point was the first multiple of a growing stride.

**Fix.** A point has `first_comparable_version`, which a cached binary search over the control states finds once per replacement. The 200 steps restart too, and the first measurement is always a point.

**Test.** `test_quality_has_the_first_measurement_and_marks_each_replaced_held_out_set`, `test_quality_starts_at_the_first_value_and_separates_held_out_sets` and `test_replaced_held_out_set_does_not_stop_a_task_at_once`.

# The largest members of a small protected cooperative never caught up

**Found by** the project's own tests, as a known issue of release 0.5.0.

**Symptom.** Among fewer than about nine members with noise, they lost the pay of every missed visit.

**Cause.** A larger visit raises the step's noise floor, so catch-up was not allowed to enlarge it.

**Fix.** Only the node's rows limit catch-up. The supplementary noise follows from the entries, so the floor still holds. Such a step has up to a quarter more noise variance.

**Test.** `test_catch_up_is_limited_only_by_the_rows_of_a_protected_node`.

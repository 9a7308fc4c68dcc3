# A test of the participation check depended on the warm-up's length

**Found by** a run of the whole suite. `test_missed_visit_costs_the_quota_of_its_whole_period` injected its missed visit at step 32,
and that run's timed interval began at step 35.

**Fix.** The test injects it at the first multiple of 16 within the interval. Its assertions are unchanged, and it passes on the failed run's
recording. **Cost.** None.

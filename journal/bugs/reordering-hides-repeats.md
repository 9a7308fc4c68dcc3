# A new size or an interruption hid exact repeats

**Found by** the independent reader of the documents (a model).

**Cause.** A new size or epoch reorders a dataset and so starts a new pass. A recurrence from an earlier pass was always explained, so
with a new order every few steps no recurrence counted against the reported size.

**Fix.** The tracker also counts the rows that recur within a quarter of a pass over the node. Even with a new order in every step,
that happens to at most 1 - exp(-1/4) = 22% of distinct rows. From 50% on, the size explains no recurrence. The inspector is not replayed, so no format changed.

**Failed attempt.** The first version measured that quarter in steps. The independent reviewer (a model) showed that an honest member was then discounted by 53% after its quota fell from 32 to 2.
It is now measured in the node's samples, as `test_lower_quota_does_not_make_distinct_rows_count_as_repeats` checks.

**Test.** `test_repeats_are_discounted_despite_a_new_order_in_each_step` failed in both of its cases before the fix.
`test_distinct_rows_that_grow_in_each_step_are_never_discounted` is the control.

**Cost.** Four bytes per remembered sample. By calculation, rows that are repeated fewer than about six times stay below the threshold with the default batch, and a new leader still starts without the remembered samples.

# A new size or an interruption hid exact repeats

**Found by** the independent reader of the documents (a model).

**Cause.** A new size or epoch reorders a dataset and so starts a new pass. A recurrence from an earlier pass was always explained, so
with a new order every few steps no recurrence counted against the reported size.

**Fix.** The tracker also counts the rows that recur within a quarter of the time that a pass over the node takes. Even with a new order in every step,
that happens to at most 1 - exp(-1/4) = 22% of distinct rows. From 50% on, the size explains no recurrence. The inspector is not replayed, so no format changed.

**Test.** `test_repeats_are_discounted_despite_a_new_order_in_each_step` failed in both of its cases before the fix.
`test_distinct_rows_that_grow_in_each_step_are_never_discounted` is the control.

**Cost.** One more sum per member. Rows that are repeated fewer than about three times stay below the threshold, and a new leader still starts without the remembered samples.

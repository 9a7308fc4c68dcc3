# A task's only member was paid for noise

**Found by** the project's own tests, as a known issue of release 0.5.0.

**Symptom.** It earned 72% for scores with a mean of 0.

**Cause.** It set its own median, and its noise hid the floor of a sixteenth of the overall one.

**Fix.** In [Version 4](../settlement-rule-4.md), a discount or an unlearned task makes its scores count against everyone's. That is only a partial fix. **Without either, the same scores now earn 100%,** because the honest member of a solved task has them too. This remains open, and has a test in `tests/known_issues`.

**Test.** `test_whole_task_of_random_labels_earns_little_because_it_stays_unlearned` and `test_random_labels_earn_little_for_the_steps_before_their_discount`.

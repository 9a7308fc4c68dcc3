# JSON rows without a label key bypassed the exclusion of the default task

**Found by** the second independent tester of clients (a model), with a file that Spark wrote.

**Cause.** [The earlier fix](unlabelled-rows-bypass-exclusion.md) required a `label` column, but Spark omits the key of a null value. Those rows trained as unlabelled text.

**Fix.** Every JSON row without a label and without a `task` key counts as a row of the default task. Deciding by the file's other rows was rejected, because a later append could change that decision.

**Test.** `test_excluded_default_task_includes_its_rows_with_a_blank_label`.

**Cost.** A member that excludes the default task must give its unlabelled JSON rows `"task": ""`.

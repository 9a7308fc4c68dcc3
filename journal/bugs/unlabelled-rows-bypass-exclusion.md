# Rows of an excluded default task trained as unlabelled text

**Found by** the independent tester of clients (a model), by reading the code.

**Symptom.** A member excluded the default task. In its file with `text` and `label` columns, the rows whose label was still blank trained the masked-token task.

**Cause.** Such a row is invalid if it names its task, but the rows of the default task name none.

**Fix.** The reader marks a row that has a blank label and no task column. A visit omits it while the default task is excluded.
Verification accepts the entries of earlier agents, which omitted fewer rows. Making these rows invalid was rejected: partly labelled files would
have been refused for members without any rule.

**Test.** `tests/agent/test_default_task_exclusion.py`.

**Cost.** One more field per copied passage. With a masked-token task, an earlier index of compressed or Parquet files is rebuilt once.

# An excluded task's flat export of Label Studio trained the default task

**Found by** the independent tester of the new readers (a model).

**Symptom.** JSON-MIN rows with an imported `label` and the control `risk` trained that label under the default task, although the member had excluded `risk`.

**Cause.** A column that is named like a task was examined only in a row without a target, and a model with only classification tasks did not read it at all.

**Fix.** A flat row with `annotation_id` is left out if such a column has a value, unless that is the row's own target. Every model with several labelled tasks now reads those columns.

**Cost.** For such a model, spaces and hyphens in column names equal underscores, and the dashboard sends those columns of a probe's file, as both already were for models with other kinds of task.

**Test.** The case "flat controls" in `tests/data/test_ambiguous_files.py`, and `create_flat_label_studio` in the property test.

# A choice for one span became the label of its text

**Found by** an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** Label Studio's `perRegion` choices trained as classes.

**Cause.** A result's offsets, control and object were ignored.

**Fix.** A row is invalid if a choice has offsets, if its results describe another object, or if several controls have choices. A control that is named like a task names it.

**Test.** `tests/data/test_ambiguous_files.py`, case "results about something else".

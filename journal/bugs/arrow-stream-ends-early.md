# Zeros ended an Arrow stream, and so did its first end marker

**Found by** the independent tester of library assumptions (a model).

**Symptom.** After a zeroed tail, intact texts trained with the first label. The rows of an appended stream were ignored without a message.

**Cause.** PyArrow takes zeros or the end of a file for an end marker, and stops at the first.

**Fix.** A batch is used only if a marker follows it and no text has a run of NUL bytes. Later streams with the same schema are read. A directory's `data-*` files are all listed, as the manual says.

**Test.** `test_no_zeroed_tail_of_an_arrow_stream_gives_another_label`, and `tests/data/test_ambiguous_files.py`, cases "appended stream", "zeroed range".

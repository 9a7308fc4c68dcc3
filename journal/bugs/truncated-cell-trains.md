# A file that ended within an ignored cell trained that cell's lines

**Found by** the third independent tester of clients (a model), with a copy that stalled for 6 seconds.

**Symptom.** With a masked-token task, the lines of an unfinished `internal_note` cell were in applied updates.

**Cause.** A new file counts as complete after 6 idle seconds, and a growing one after an hour. An unclosed quote was then taken for a stray one, and the lines after it for rows.

**Fix.** If the open cell is ignored or precedes an ignored one, the file is indexed only up to that record, and its problem names the quote.

An independent reviewer (a model) showed that the first fix missed a file that ended at the cell's first line break.
Random stalls showed a TSV line that ended after a quoted note with a tab, and was read as plain. Such a line now keeps its quoting.

**Limit.** Lines with a valid label still count as rows. So do the lines after `\"` and a line break in a truncated cell of Spark, because the same bytes are a complete standard file. [One dialect per file](../one-dialect-per-file.md) has since removed both limits.

**Test.** `test_new_file_that_ends_within_a_quoted_cell_is_indexed_up_to_that_record`.

**Cost.** If such a quote really is a stray one and the last in its file, and a row after it has no label, all rows after it are left out until it is corrected.

**A second review** (by a model) found three more files whose ignored cell trained: a stall in a text after a note with tabs, a stall after a cell that ends in a backslash, and a plain TSV row with a quotation mark in two ignored columns.
The first two now wait, and the third is refused as ambiguous. So is a quoted TSV record of which only one line has a valid label. `tests/data/test_multiline_records.py` shows all four.
The first version of that fix withheld the last rows of some complete Spark files, because it mixed the two conventions for quotes.

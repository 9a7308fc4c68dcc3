# Unlabelled CSV rows after an unclosed quote wait

**Found by** a model that reviewed the fix for a [leading quote](one-file-stops-node.md).

**Symptom.** In a growing CSV file without labels, the rows after an unclosed quote are indexed only after another quote or an idle hour.

**Cause.** The same bytes begin a valid file whose last cell has several lines and is still being written.

**Why it stays.** No reader can tell the two files apart. We tried to index the lines at once, as for TSV. The lines of an unfinished cell
then trained as rows, also those of an ignored column. A node that cannot tell sends nothing, and the rows are only delayed.

**Tests.** `test_lines_of_an_unfinished_csv_cell_do_not_train_as_rows` fails with that attempt.

**Later.** With [one dialect per file](../one-dialect-per-file.md), `dialect = "plain"` says that the quote is text, and the rows are indexed at once.

# An ordinary appended row stopped its table

**Found by** the independent tester of the new readers (a model), before their release.

**Symptom.** A growing file with the columns `text,label,channel` stopped at an appended row whose channel was `text`, like that of 100 earlier rows. `node data --left-out` showed nothing, because it read the file as one chunk.

The same tester showed that the word "classic" in a text made the appended header `patient,class,text` pass for a row, after which patients' names trained.

**Cause.** A line with one column's name is a row if another line has that name in the same column, or has the same label. Both were sought only within the current chunk, and an append is a chunk of a few rows. A label also counted if it was a part of any text.

**Fix.** If the chunk does not decide, the reader searches the table from its header to the end of the file, at most once for each name and column. A label must be the same cell of a different line.

**Rejected.** Remembering earlier lines in the index cannot accept the first of many such rows. Searching only the first MiB refuses a table that is sorted by that column.

**Cost.** A file that stays stopped is searched again after each change. Two different appended headers with `text` in the same ignored column now look like rows at any distance, and not only within 1 MiB.

**Test.** `test_no_result_depends_on_the_ends_of_chunks` and `test_appended_rows_give_the_samples_of_the_whole_file` in `tests/data/test_random_files.py`, and the case "label within another text".

# A truncated probe file uploaded a line of an ignored cell

**Found by** the fourth independent tester of clients (a model), by reading. A unit test confirmed it; no cluster was run.

**Symptom.** A TSV file of unlabelled text ended within a quoted cell of an ignored column. The commands that upload probes and validation sets read that cell's second line as a text.

**Cause.** Only the agent's indexer checked for such a cell.

**Fix.** The commands make the same check, and refuse the file with its line. They share the indexer's [limit](truncated-cell-trains.md) for lines that have a valid label.

**Test.** `test_file_that_ends_within_an_ignored_cell_is_refused`.

**Cost.** Such a file is also refused if its quote was meant literally.

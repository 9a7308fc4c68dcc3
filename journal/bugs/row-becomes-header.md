# A cell with the word Translation made its row the header

**Found by** the independent tester of the member's programs (a model).

**Symptom.** One such cell in an ignored column made that column train instead of the texts. A title with that word made whole lines train.

**Cause.** The search for a header ranked the first 20 lines, and one word counted as both a text name and a target name.

**Fix.** The first line with the names of a text is the header. A single cell above a table is a title. The file is refused if an earlier line has as many cells, or if a later one names more known columns.

**What failed or remains.** Counting every delimiter took an escaped tab for a table. Escaped delimiters and punctuation before a space do not count.

**Test.** `tests/data/test_ambiguous_files.py`, cases "value that is a name", "title that is a name", "row under an unknown header", "notes that have a name".

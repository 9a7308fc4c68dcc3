# After a second header, an ignored column trained as text

**Symptom.** Two exports with different column orders were concatenated. All 100 notes of the second trained as texts.

**Cause.** Only a repetition of the first header was recognized.

**Fix.** A line whose cells look like names, of which at least two and at least half are known, is a header. It ends the chunk, and each segment of the index stores its own header and delimiter.
The file is used only up to a line that may be a header but cannot be applied: one without `text`, one that continues a truncated line, or one within a damaged record.

**Wrong guess.** The first rule took any row with the cell `text` for a possible header. It stopped a file whose task is named `text`, and would stop chat exports with a column `type`.
One shared name now counts only in an ignored column that has this value once.

**Cost.** The search reads about 70 MB per second in the process that divides the file.

**Tests.** `test_later_header_names_the_columns_of_its_rows`, `test_rows_after_a_header_that_cannot_be_applied_are_withheld` and `test_column_names_within_rows_are_no_header`.

# After a second header, an ignored column trained as text

**Symptom.** Two exports with different column orders were concatenated. All 100 notes of the second trained as texts.

**Cause.** Only a repetition of the first header was recognized.

**Fix.** A line whose cells look like names, of which at least two and at least half are known, is a header. It ends the chunk, and each segment of the index stores its own header and delimiter.
The file is used only up to a line that may be a header but cannot be applied: one without `text`, one that continues a truncated line, or one within a damaged record.

**Wrong guess.** The first rule took any row with the cell `text` for a possible header. It stopped a file whose task is named `text`, and would stop chat exports with a column `type`.
One shared name now counts only in an ignored column that has this value once.

**Review.** Three more concatenations still leaked: a second file without `text`, as in `id,email`; a header that `cat` had joined to a last line without a line break; and two appended files with the same header,
whose shared name then occurred twice. An ID column that has its own name as a value, or a known name beyond the last column, now marks a possible header, and equal lines count once.
The same header joined to a row costs only that row. Any column's own name cannot be the sign, because a column `spam` has the value `spam`. A header whose only known name is `text`, beside names that read like sentences, still passes for a row.
One text that listed `text, label` stopped a clean TSV file of 3,794 paragraphs, because the line was also read with commas. In a line with the cells of a row, another delimiter now counts only if names alone follow it.
A short file without labels was also skipped as a title when a file with labels followed it. A first line whose names all recur in that header is now a header itself.

**Cost.** The search reads about 70 MB per second in the process that divides the file.

**Tests.** `test_later_header_names_the_columns_of_its_rows`, `test_rows_after_a_header_that_cannot_be_applied_are_withheld` and `test_column_names_within_rows_are_no_header`.

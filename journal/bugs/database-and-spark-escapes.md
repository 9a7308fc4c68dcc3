# Escapes of MySQL and Spark gave wrong texts

**Symptom.** In a MySQL export with line breaks, 100 of 100 email addresses from an ignored column trained as text. In a Spark export, the texts of quoted cells kept their doubled backslashes.

**Cause.** The reader did not know MySQL's backslash before a line break, and accepted the second line as a row that omits its last cell. It chose Spark's rules only for a record with `\"`.

**Fix.** Both are dialects of the [whole file](../one-dialect-per-file.md). A short row is used only if a valid label follows its text.

**Found on the way.** A surplus blank cell passed for a trailing delimiter, although an unquoted comma before a blank last cell gives the same line with shifted cells. It now follows the rule for short rows.

**Tests.** `test_mysql_line_break_stays_in_its_text`, `test_spark_doubles_backslashes_only_in_quoted_cells` and `test_damaged_record_supplies_no_fragment`.

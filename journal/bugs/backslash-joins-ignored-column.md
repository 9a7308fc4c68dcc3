# A backslash at the end of a text joined an ignored column to it

**Found by** the second independent tester of clients (a model), with a CSV file that Spark wrote.

**Symptom.** The text `C:\share\` was followed by a private note with quotation marks. The note trained, and `skill register` uploaded it.

**Cause.** A record with Spark's `\"` is parsed again with an escape character. Python applies that character in unquoted cells too, but Spark does not.

**Fix.** Reader version 3 doubles the backslashes of unquoted cells first. In 80,000 random records with two conventions for escaped backslashes, no ignored column entered a text.
The independent reviewer (a model) then found a case with two rows: a text that ends in a quotation mark, before a cell that begins with a comma. That has [its own entry](spark-quote-before-delimiter.md).

**Tests.** `test_spark_escapes_nothing_in_an_unquoted_text` and `test_earlier_index_with_an_ignored_column_in_a_text_is_rebuilt`.

**Cost.** An earlier index of a CSV or TSV file with an ignored column is rebuilt once. Its row order is kept for verification.

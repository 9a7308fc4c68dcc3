# A quotation mark before a comma split a record that Spark wrote

**Found by** an independent reviewer of the CSV reader (a model).

**Symptom.** A text ended in a quotation mark, and the next, ignored cell began with a comma. A line of that cell trained as a text.
Random files showed more forms: a quotation mark before a comma within a cell shifted the later columns.

**Cause.** The reader chose between RFC 4180 and Spark's `\"` for each field, by the next quote alone. That quote can be valid in both conventions.

**Fix.** A record with `\"` is read strictly in both conventions. The shorter reading advances until one of them fails, which must happen by the
end of the file, because one is within a field whenever the other is not. The records up to that point stay in one block of the index.
An earlier rule that refused a multi-line text with `\"` before a comma also refused valid standard rows, as the third independent tester of clients (a model) noted. It is removed.

**Failed attempt.** A lookahead in the record pattern read all valid files correctly. In a malformed file, a block was then parsed differently from the whole file.

**Tests.** `test_random_cells_stay_in_their_columns` and `test_spark_quote_before_a_delimiter_does_not_turn_an_ignored_column_into_text`.

**Cost.** A record with `\"` is matched several more times.

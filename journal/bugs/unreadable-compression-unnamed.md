# Files with an unreadable compression were left out without the cause

**Symptom.** In a directory, `rows.csv.xz` only counted as a file of another type, so a validation set silently lacked its rows. Hadoop's LZ4 and `zstd --long` gave PyArrow's internal messages.

**Fix.** A data file with the extension of another compression is listed and refused by name, unless its extracted copy is beside it. The two library errors are translated.
An archive such as `backup.zip` stays ignored in a directory, because nothing shows that it holds data.

**Tests.** `test_unreadable_compression_is_named_unless_the_file_was_extracted` and `test_error_names_the_file_and_line_but_not_the_text`.

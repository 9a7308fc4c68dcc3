# What a file said about its rows was ignored

**Symptoms.** In a Parquet file from Hugging Face datasets with the labels 0 to 11, 100 of 120 labels were wrong, because a `ClassLabel` is an index into names that are sorted as strings.
Rows that Prodigy exported as rejected trained with their label. doccano's lists of one label were invalid. A pair of texts trained as its first text, and a row with `labels` as unlabelled text.

**Cause.** The reader selected three columns and discarded the rest of the file.

**Fix.** The readers also return a few qualifying columns and the class names, and `data/annotations.py` alone interprets them, for every format.
Rejected rows have their own count. As invalid rows, they would have had a file with mostly rejections refused, and a probe too.

**Rejected option.** A warning about `text_pair` or `labels` would have left the wrong rows in training. Such rows are invalid instead.

**Review.** Many public datasets have a class index in `label` and its name in `label_text`. With the labels 1 to 5, each index matched the wrong label, so a row whose two columns name different labels is now invalid.
Preferring the name would be a guess. In a CSV file, `[]` in `labels` counted as a label.
PyArrow keeps the class names when it partitions a table by `label`, so the number in a directory name is an index too.

**Cost.** An unlabelled file whose `labels` column means something else needs that column renamed. Indexes of JSON and Parquet files are rebuilt once after the upgrade.

**Tests.** `tests/data/test_annotations.py`.

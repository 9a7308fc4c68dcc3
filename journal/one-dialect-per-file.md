# One dialect per CSV file

**Problem.** The reader chose between RFC 4180, Spark and plain TSV for each record, and salvaged the lines of a record that fitted none. It asked the model's labels
which lines were rows. Each guess had let a cell of an ignored column train, most recently 100 of 100 email addresses in a MySQL export.

## Options

| Option | Result |
| --- | --- |
| Always require the setting | Every ordinary file would need one. |
| Sniff one dialect from the first bytes | The first rows often fit several dialects, and a growing file has nothing else. A wrong choice leaks silently. |
| Drop a dialect at its first malformed record | One damaged row drops the true dialect. |
| **Count each dialect's malformed records, keep the lowest, and use a row only if those agree on it** | Chosen. A well-formed file's own dialect has the count 0 for every prefix, so it always takes part. |

A regular expression per dialect finds and classifies the records, because an index needs their byte offsets. One `csv.reader` call per chunk parses the cells.
That module has no escapes by letter and none that apply only within quotes, so those are rewritten first. Each segment stores its header and counts, so a block is parsed as its chunk was.

Two assumptions keep ordinary files free of settings: quotes around a whole cell on one line are quoting, and `\n` in a file with commas is text. Both can change a character of a text, and neither moves a column boundary.

## What failed

- Counting every malformed row let a short line between two stray quotes select RFC 4180, which joined the rows and their ignored cells. Only records with a quote or backslash count now.
- `plain` fits a quoted CSV file whose writer crashed within a cell better than RFC 4180 does. Without tabs, it can therefore dispute a row but never win.
- A file that was cut after a backslash counted against its own dialect. Random truncation found that.
- Requiring the header's number of cells refused handwritten files that omit an empty note. A valid label after the text still admits such a row.

## Measurements

The seeded tables of `tests/data/test_dialects.py` consist largely of quotes, backslashes and line breaks. With 1,200 tables per writer, all rows were right with the dialect named. Without it, the reader used
99% of the rows of RFC 4180 and plain files, 92% of Spark's, 86 to 93% of those from `INTO OUTFILE`, and 51% of PostgreSQL's, whose escapes are also valid plain text.
Truncation gave a wrong text only in a last line without a line break. Appending whole rows in the middle of a line exposed an ignored cell in 0 to 11 of 1,200 tables, where the joined line was well-formed.

CPU time to index in one process, in three runs with both releases sharing a core, as a ratio to 0.4.0:

| File | 2,000 rows | 200,000 rows |
| --- | --- | --- |
| CSV without quotes | 0.78 to 0.80 | 0.77 to 0.78 |
| CSV with quoted cells | 0.73 to 0.80 | 0.52 to 0.60 |
| Plain TSV with quotes | 0.78 to 0.89 | 0.67 to 0.70 |
| Spark CSV | 1.20 to 1.25 | 0.87 to 0.92 |
| JSON Lines | 1.00 | 0.99 to 1.02 |
| Parquet | 0.98 to 1.16 | 1.05 to 1.07 |

A Spark file that also fits MySQL is parsed twice, and the first file of a process compiles the expressions. All formats also compute a hash of each source row, which 0.4.0 did not.

## Cost

The reader grew from 315 lines to about 670, with three more dialects and later headers. The blocks of an earlier index can be verified only by the rules that wrote it, so 238 lines of the old reader remain in
`data/version_4_tables.py`. With them, 60 indexes of malformed files that 0.4.0 wrote gave the same samples before and after their rebuild. Nothing trains on such an index: the agent archives and rebuilds it first.

Rows after a stray leading quote wait until the file shows that it is plain, or until the member names the dialect.

## The design in release 0.5.0

### The reader's rules

| In the file | Effect |
| --- | --- |
| Class names in the metadata of Hugging Face datasets or Spark ML | A number in that column is an index into those names, and -1 is blank. |
| A list in `label`, as doccano writes | One item is the label, and none is a blank label. Several make the row invalid. |
| `reject` or `ignore` in `answer`, as Prodigy writes | The row is left out, also of a validation set or probe. |
| `data` and `annotations`, as Label Studio exports | The text is `data.text`. Annotations must agree, unless one is the ground truth. A task without a submitted annotation is left out. |
| A label, and a value in a column such as `text_pair`, `text_b`, `sentence2` or `hypothesis` | The row is invalid, because its label may describe two texts. |
| A label, and another of the task's labels in `label_text` or `label_name` | The row is invalid, because `label` may be a class index. |
| No label, and a value in a column such as `labels`, `label_id`, `cats` or `accept` | The row is invalid, because it is not unlabelled text. |
| Another CSV header | It names the columns of the rows after it. If a line could be either a header or a row, the file is used only up to that line. |

### Files

A classification example has a `text`, a `task` and a `label`, as the [model](../docs/models.md) names them. [Other kinds of task](task-files.md#other-kinds-of-task) have other columns.

| Extension | Format |
| --- | --- |
| `.jsonl`, `.ndjson`, `.json` | One JSON object per line. A `.json` file may also be one array of objects. |
| `.csv`, `.tsv` | A header within the first 20 lines; commas, semicolons, tabs or vertical bars; one [dialect](#csv-and-tsv-dialects) |
| `.txt` | One [unlabelled text](masked-tokens.md#unlabelled-text) per line |
| `.conll`, `.iob`, `.iob2`, `.bio`, `.tmx` | [Entities](task-files.md#entities) and [translations](task-files.md#pairs) |
| `.gz`, `.gzip`, `.zst`, `.zstd`, `.bz2` or `.lz4` after any of these | The same, compressed. A file with another compression, such as xz, ZIP or Snappy, is refused with that cause. |
| `.parquet`, `.arrow` | Within a directory, only the Arrow files that Hugging Face's `save_to_disk` names `data-*` are read. |

- Text is UTF-8, with any line ending. A row may be up to 64 MiB long.
- A directory such as `label=billing` or `task=support-intent` supplies a missing column. Other columns and empty rows are ignored. In a CSV or TSV file, a text that is just `NULL` or `NA` makes its row invalid.
- Letter case and surrounding spaces in column names, tasks and labels do not matter, unless two labels differ only in case.
- `task` may be omitted if only one task has labels, or if the model has a [default task](model-changes.md#the-default-task).
- A numeric label matches by value: `2.0` matches the label `"2"`. It is never an index
  into the model's labels. A number that could mean two labels, such as `1.000` with the labels `"1"` and `"1000"`, makes its row invalid.
- A text of more than `sequence_length` tokens is split into samples of similar length, each with the row's label.
- An invalid row in a validation set or probe is an error. Messages name the file and line, never the content.

### CSV and TSV dialects

| `dialect` | Written by | Quotes and backslashes |
| --- | --- | --- |
| `rfc4180` | Spreadsheets, pandas, PostgreSQL's `FORMAT csv` | A cell may be in double quotes, within which a quote is doubled. |
| `spark` | Spark | Within quotes, a backslash precedes a quote or a backslash. |
| `mysql` | `INTO OUTFILE`, `mysql --batch` | A backslash escapes, and `\N` is blank. With tabs, quotes enclose cells only if the header is quoted. |
| `postgresql` | `COPY` in text format | A backslash escapes, as in `\n`, and `\N` is blank. Quotes are text. |
| `plain` | Programs that only join cells | Both are text. |

By default, the reader finds the dialects that fit the file best, and uses a row only if all of them read it alike. It leaves out the other rows
with a message. For example, `one\ntwo` in a TSV file has a line break only if a database wrote it. Name the dialect to use such rows:
set `dialect` beside `paths`, or pass `--dialect` to `node enroll`, `skill register`, `validation replace` or `model evaluate`.
Two cases need no setting. Quotes around a whole cell on one line are quoting unless the file is otherwise plain, and with commas or semicolons, `\n` is text unless the file also escapes a delimiter.

The reader does not repair a damaged record. It leaves out:

- a row with too few or too many cells, unless it only omits ignored cells or adds blank ones at its end, and a valid label follows its text;
- a row whose text may continue in an adjacent line that has a single cell;
- a record with unbalanced quotes or a run of NUL bytes, and any later lines that could belong to its quoted cell;
- everything after a quote that is never closed, until the record is completed.

Some damage leaves a well-formed file, and cannot be noticed. A last line without a line break counts as whole once its file has been idle for 6 seconds,
or for an hour if the file was growing. If a writer crashes within a line, remove that line before you append to the file.

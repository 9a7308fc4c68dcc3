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

# One interpretation per row

**Problem.** The readers chose the best of several headers, CoNLL columns and tasks, and skipped what they did not understand in an annotation. Independent testers (models) found about twenty
files whose ignored cells, rejected annotations or excluded rows trained without a message. Each earlier heuristic had created the next such file.

**Decision.** The rule of [the dialects](one-dialect-per-file.md) now holds for every reader: a row is used only if exactly one interpretation fits, or if the member has named one. Otherwise it is left out with the cause and the remedy.
The remedies are the existing ones: a header, a column, a directory such as `task=NAME`, `dialect`, or a final line break.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| A last row without a line break | Used if no continuation of its last cell changes it | Never using it makes an error of every `text,label` file that a program saves without a final line break. A timeout proves nothing. |
| Wrapped lines of a `.txt` file | One text per line | Removing repeated lines before joining needs the whole file, but each block is parsed alone. |
| doccano's empty lists | A target only in the documented column, or in an accepted row | Refusing long runs of them misses an export that was annotated in random order, and a run crosses blocks. |
| A rejected span | Its row is left out | Dropping the span teaches that its words are no entity, although they may be another. |
| Tokens of a CoNLL file without a header | The first column that is no identifier, if every later one has word classes | Demanding a header for every third column refuses CoNLL-2003. |
| Tags of such a file | The only column with the model's entity types | The last column, which is that of nested or predicted entities |
| A task that can read a row, but fits its columns less well | A candidate. It takes a row that the others cannot read only as the default, or with a joined cell as evidence. | Trying all tasks' labels moves a row with a typing error past an exclusion. |
| Indexes of earlier readers | Rebuilt, and parsed by the earlier rules only for verification | Choosing the rules by a step's format fails, because an earlier agent can take part in later steps. |

An upgrade often keeps a dataset's digest, but an exclusion now omits more of its rows. Verification therefore uses the index that omits as many rows as the entry records.

## Measurements

CPU time to index 6,000 to 40,000 rows in one process, as a ratio to release 0.5.0. Each of three runs has both releases on one core of a loaded machine, and takes the least of five repetitions (two in the first version).

| File | First version | Final |
| --- | --- | --- |
| Classification: CSV | 0.97 to 1.02 | 0.97 to 1.07 |
| Classification: JSON Lines | 1.04 to 1.11 | 1.04 to 1.15, with the median 1.05 |
| Classification: Parquet and Arrow | 1.01 to 1.10 | 0.95 to 1.06 |
| Text for masked tokens | 1.02 to 1.05 | 1.02 to 1.07 |
| Text for a language model | 0.34 to 0.35 | 0.33 to 0.34 |
| Mixed model: one label, several labels | 0.86 to 0.88, 1.24 to 1.25 | 0.53 to 0.54, 0.79 to 0.81 |
| Spans: JSON Lines, CSV | 1.17 to 1.23, 1.38 to 1.46 | 0.83 to 0.84 |
| Label Studio | 1.41 to 1.48 | 0.90 to 1.34, with the median 0.96 |
| CoNLL, TMX, pairs | 1.02 to 1.15 | 0.83 to 0.93 |

The first version rated every row for every task through generators, and raised an uncached error for each task of Label Studio.

Of 436 public files from doccano, Flair, Label Studio's SDK, OmegaT, Explosion's projects and a collection of entity corpora, four changed apart from the lines of text files. A Prodigy export gained its 105 rows without entities,
two of doccano's files lost a row with an empty list, and one TMX unit was left out for its inline code. The retained rules reproduced release 0.5.0's rows in all of them.
Of 360 variants of nine small files, as people and spreadsheets save them, five are newly refused with their cause: four lack a final line break, and one has spaces around a text with spans.

The property test passes for 500 files per format and 2,500 tables. Its 855th table had shown that a space after one delimiter hid a table below a title, which the first version then read as one column.

## What remains

- **A row that is appended to a cut line.** `2,,"cut` and a line break, followed by `3,ignored,"` and a line break, is also an undamaged record with two lines. No reader of those bytes can tell.
  With random cuts in 1,200 tables per writer, an ignored cell trained in 0 to 14. An agent could remember a line that it saw unterminated, but buffered writers leave such lines all the time, a stopped agent sees none, and a rebuild would forget them.
- **Two different appended headers** that both have `text` in the same ignored column look like rows of a column such as `type`.
- **A text file that is cut within its first line** is also a whole document without a line break. So is a file that was cut before it was compressed.
- **A file without a header** whose first row has the cell `text` is refused only if that row has a cell unlike a name, and a later row has `text` in the same column. Otherwise that row is also a valid header.
- **A Delta Lake file** that was moved away from its log has nothing that identifies it.
- **An empty list in `spans` or `labels`** has its documented meaning, even if a member's own program writes it for an unannotated row.

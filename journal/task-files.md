# The files of each kind of task

**Problem.** The reader knew one text and one label per row. Clinics have CoNLL files and exports of annotation tools, translators have TMX, and archives have wrapped text.
Each format offers new ways to train on a wrong target or an ignored cell without any error.

## Structure

A format gives rows of named cells. The reader of the row's task turns them into one `Document`, and that into samples. Uploads are rows too, so a probe is validated like a file.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which columns are read | Those that the model's readers name. The list is stored in the file's layout. | All known names. An ignored `score` or `tags` column of a classification file would then have to agree across dialects, and `source` could train as unlabelled text. |
| The task of a row without one | The task whose columns fit best. A tie is an error unless one is the default. | A setting per path. The directory `task=NAME` already does that. Trying each task's labels would move a row with a typing error to another task, past an exclusion. |
| Entities | Text with spans in code points | Tokens with tags, which tie a row to one division into words |
| A pair that is too long | Left out and counted. It stays a passage with no samples, so that reading a block needs no tokenizer. | Truncation can remove the clause that the label depends on. At 64 tokens this leaves out 3.4% of the STS benchmark's training pairs with MiniLM's tokenizer. |
| Numbers as tags | Only with names in the metadata | An index into the model's tags is right only if both lists have one order, and nothing would show a mismatch. |

A model change can move rows between tasks by their columns. So a member that excludes a task must confirm after any change of the tasks.

## Offsets

The issue trackers of both tools show that they have counted UTF-16 units in some versions (doccano 2290, Label Studio 1347), and report shifts after CRLF (doccano 2114, Label Studio 539).
A fixed unit per tool would therefore be wrong for some exports. The reader computes up to four readings, and keeps those in which each span equals its quote or lies between words.

`tests/data/test_entities.py` writes 100 texts in each of the four units. A tenth of their words are emoji and a tenth Chinese. No entity was wrong. With quotes, at most 1 row was refused as ambiguous, and without them at most 21.
Text without emoji, marks and CRLF has one reading, and is never refused for this.

Only the first token of a word has a tag. A word is defined by the characters and not by the tokenizer's pre-tokenizer, whose SentencePiece words include punctuation and whole Chinese sentences.
An entity that cuts a word could not be predicted, so its words have no target. Expanding it would teach a boundary that nobody annotated.

## TMX

One streaming parse stops at the first control character or stray ampersand, and loses the rest of the file. `defusedxml` refuses a whole file for one entity declaration.
The reader instead finds each `<tu>` element and gives it to Expat alone. No DOCTYPE reaches the parser, so a bomb or an external entity is only an undefined name in one unit.

## Wrapped text

One sample per line of a wrapped book has about 12 words. Packing lines to a fixed size would make every later boundary depend on the first line, so an inserted line would hide all duplicates after it.
The end of a text therefore depends on its last line alone: its length, its final punctuation, and a checksum that ends one line in 64.

## What failed

- Each read of a sample parses its whole row. For an annotated document of 2 MB, that took 0.5 to 0.8 s. A chunk with a row of over 1,000 entities is now copied, and a read takes 10 ms.
- The calls of the readers made the indexing of classification files 10 to 25% slower. Resolving each distinct task and label once per chunk recovered that.
- Looking for a header before CoNLL took the line `text<TAB>O` for one, and would have trained single words as unlabelled text.
- The header `Text Pair` was an ignored column, so scored pairs trained as unlabelled text. Sample files with other spellings of their headers showed that.
- A review found rows that trained under another task, past an exclusion of their own. An empty list of spans in `labels` was an empty set of labels, and pairs whose null label was omitted were translations.
  Columns named by languages went to the default task, and a table of names and notes passed for translations. Lists now follow the evidence of their column, and a translation needs evidence of its own.
  Requiring a `task=` directory for every table without a header was rejected, because that is the usual form of a translation memory. Two columns of unrelated phrases with similar lengths still pass.
- A second review found tables that no task recognized, and which then trained the language model past an exclusion. One column per label is now read, and any exclusion omits text with tabs.
  Targets in a column with another name still make a row unlabelled text.
- 200,000 random rows found one crash, for a null text. 15,000 files with random damage found no crash and no sample in an index that the whole file does not give.

## Measurements

CPU seconds to index 150,000 classification rows in one process, in three alternating runs on a loaded machine:

| File | Before the readers | After |
| --- | --- | --- |
| CSV | 2.47, 2.81, 3.13 | 2.57, 2.57, 2.44 |
| JSON Lines | 1.81, 2.19, 2.49 | 2.03, 1.99, 2.03 |
| Parquet | 2.38, 2.30, 2.22 | 2.41, 2.56, 2.12 |
| Text | 1.73, 1.93, 1.62 | 1.60, 1.58, 1.48 |

One run each with the hashing tokenizer, `sequence_length = 256` and rows of about 200 tokens. The larger file has ten times the rows.

| File | Size, MB | CPU seconds | Peak memory, MB | Reading a sample, ms |
| --- | --- | --- | --- | --- |
| CoNLL | 1.8, 18 | 1.0, 9.0 | 81, 92 | 2.8, 2.5 |
| doccano | 1.9, 19 | 0.6, 5.9 | 60, 69 | 3.0, 2.7 |
| Label Studio | 5.1, 50 | 1.0, 12.2 | 73, 102 | 1.8, 1.7 |
| One annotated document | 2.1, 22 | 1.7, 19.0 | 89, 460 | 9.4, 11.7 |
| CoNLL without blank lines | 1.8, 18 | 2.5, 28.5 | 116, 724 | 9.4, 12.5 |
| TMX | 2.3, 23 | 0.8, 7.0 | 59, 77 | 0.9, 0.9 |
| Two-column TSV | 2.2, 22 | 0.9, 7.0 | 65, 77 | 1.0, 0.9 |
| Wrapped text | 2.0, 20 | 0.3, 2.5 | 61, 72 | 0.5, 0.4 |
| Text in one line | 2.0, 20 | 0.4, 1.2 | 78, 151 | 11.1, 1.7 |

Entities and pairs index at 2 to 4 MB per CPU second, a tenth of the rate of classification rows of that length. CoNLL, TMX and JSON arrays are also split, and the last two parsed, by the one process that reads the file.

## Public data

These were read without an invalid row. CoNLL and `tokens` gave one digest, as did TSV and JSON Lines.

| Data | Labelled by | Licence |
| --- | --- | --- |
| BC5CDR, as converted by Crichton et al. | Li et al. | CC BY 4.0 |
| WikiGold, WNUT 2017 | Balasuriya et al., Derczynski et al. | CC BY 4.0 |
| GoEmotions | Demszky et al. | Apache 2.0 |
| SICK | Marelli et al. | CC BY-NC-SA 3.0 |
| STS benchmark, and Philip May's machine translations of it | Cer et al. | Scores CC BY-SA 4.0, texts under their sources' terms |
| WikiText-2, of Merity et al. | | Not stated in the copy that we read |

Other projects' test files were read too. Of 27,349 sentences in 18 public CoNLL files, 4 were invalid for a line with one column. OmegaT's 67 TMX files, which include the TMX compliance kit, gave 656 pairs;
the other 25 units lack a second language or have more than two. doccano's 15 import fixtures and 3 exports of Label Studio's converter gave rows or errors as designed.
No real export of spans from Label Studio was available, so those tests follow its documents and issue threads.

## The example

`examples/three_professions/run.py` has eleven protected members with 2,500 rows each, and trains the stand-in for 400 steps. Pay is in percent of the best-paid clinic's.

| Label test | Archives | Clinics and translators | Random tags | Shuffled pairs |
| --- | --- | --- | --- | --- |
| None for the new kinds, 100 steps | 115 to 118 | 100 | 62 | 62 |
| The first, 125 steps | 120 | 100 | 52 | 42 |
| The second, three runs | 120 | 97 to 100 | 0 | 4 to 5 |
| The final one, three runs | 120 | 100 | 0 to 3 | 0 to 3 |

The archives are at `max_rate_percent`, so that limit, and not the weights of the losses, keeps the kinds within 25% of each other. The first two rows have the default `max_quota`, and the others 64.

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
  Requiring a `task=` directory for every table without a header was rejected, because that is the usual form of a translation memory. [That was a mistake.](#ambiguous-files)
- A second review found tables that no task recognized, and which then trained the language model past an exclusion. One column per label is now read, and any exclusion omits text with tabs.
- 200,000 random rows found one crash, for a null text. 15,000 files with random damage found no crash and no sample in an index that the whole file does not give.

## Ambiguous files

Three kinds of file had two readings with the same bytes, and the reader chose one. Each review found another way past its heuristics, so we replaced them by a demand for evidence.

| File | Before | Now | Cost |
| --- | --- | --- | --- |
| Targets in an unknown column, or tags without `B-` in a `.txt` file | They trained as unlabelled text, even if the profile excluded their task | Under any exclusion of a labelled task, a row must name its task in a column or a directory. The agent logs each file once, and `node data` counts the rows. | An archive that excludes any task must rename a directory. |
| Two columns without a header | Translations, if lengths and endings were similar | Refused unless the directory names a task | The usual export of a translation memory needs a header or a directory. |
| A last CoNLL sentence without a blank line | It trained once the file was idle | Left out, with a message | One sentence of many public files. In a validation set it is an error. |

The first rule applies when a visit reads its samples, so an edit of the profile needs no new index. Refusing such files for every member would have stopped all plain text in a mixed model.
Plain text of a model with only classification stays as in release 0.4.0, because none of its tasks reads that format. Entries of earlier formats verify under the earlier rule.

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
| CoNLL as one sentence | 1.8, 18 | 2.5, 28.5 | 116, 724 | 9.4, 12.5 |
| TMX | 2.3, 23 | 0.8, 7.0 | 59, 77 | 0.9, 0.9 |
| Two-column TSV | 2.2, 22 | 0.9, 7.0 | 65, 77 | 1.0, 0.9 |
| Wrapped text | 2.0, 20 | 0.3, 2.5 | 61, 72 | 0.5, 0.4 |
| Text in one line | 2.0, 20 | 0.4, 1.2 | 78, 151 | 11.1, 1.7 |

Entities and pairs index at 2 to 4 MB per CPU second, a tenth of the rate of classification rows of that length. CoNLL, TMX and JSON arrays are also split, and the last two parsed, by the one process that reads the file.

After the rules for ambiguous files, we repeated this for five kinds with 1,000 and 10,000 rows of about 250 tokens, once each on an overloaded machine. The peak includes about 240 MB of imports.

| Kind | Size, MB | CPU seconds | Peak memory, MB |
| --- | --- | --- | --- |
| Tagging | 2.1, 21 | 1.4, 11.0 | 265, 278 |
| Multi-label | 1.5, 15 | 0.1, 0.7 | 241, 248 |
| Scores | 1.5, 15 | 0.2, 2.3 | 242, 249 |
| Embeddings | 3.0, 30 | 0.7, 5.5 | 250, 258 |
| Language model | 1.5, 15 | 0.2, 0.9 | 250, 255 |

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

The archives were at `max_rate_percent`, so that limit kept the kinds within 25% of each other. The example now has [verified tasks](token-pay.md#results) instead. The first two rows have the default `max_quota`, and the others 64.

## The design in release 0.5.0

### Other kinds of task

| [Kind](../docs/models.md#task-kinds) | Row |
| --- | --- |
| `token-tagging` | `{"text": "Take aspirin.", "spans": [[5, 12, "DRUG"]]}` or `{"tokens": ["Take", "aspirin"], "ner_tags": ["O", "B-DRUG"]}` |
| `multi-label` | `{"text": "Fever and cough.", "labels": ["R50", "R05"]}` |
| `pair-classification` | `{"text": "It rains.", "text_pair": "It is wet.", "label": "entailment"}` |
| `pair-regression` | `{"text": "It rains.", "text_pair": "Es regnet.", "score": 4.8}` |
| `pair-embedding` | `{"source": "It rains.", "target": "Es regnet."}` |
| Language models | `{"text": "In the year 1538 ..."}` |

The API and the Python client's `Example` take `text`, `task`, `label`, `text_pair`, `labels`, `score` and `spans`. In a table, a list is a cell in the notation of JSON or Python.

A row without `task` goes to the one task that its columns suit. For a short list, the file's first 1,000 rows show whether its column holds spans or labels.
If several tasks remain, the one with `is_default = true` gets the row, but a tagging or multi-label task only among its own kind. Otherwise the row is invalid, so put its file in a directory named `task=NAME`.
`node data` shows the rows of each task.

**An empty list means that no label or entity applies**, so export only the rows that were annotated. A blank cell means that the row is unlabelled, but a value in a column that is named like a task makes it invalid.

[This example](../examples/three_professions/cooperative.toml) trains protected clinics, translators and archives from their own formats, settles a month and audits it. Its texts are fictional and model-labelled.
It takes three to five minutes on four cores. In three runs, the archives earned 20% more than the clinics and translators, and members with random tags or shuffled pairs at most 3% as much.

### Entities

| Source | What is read |
| --- | --- |
| CoNLL, also named `.txt` or `.tsv` | One token per line, and a blank line after each sentence. The tag is in the last column of tags, or in the first if the tokens are numbered. |
| Tags | IOB1, IOB2, IOE, BIOES, BILOU or IO. Numbers need names in Parquet or Arrow metadata. |
| doccano, Label Studio | Spans in `label`, `labels` or `entities`, and Label Studio's JSON export |
| Prodigy, your own programs | `spans`, whose offsets count code points, as Python does |

Annotation tools count emoji, combining marks and CRLF in different units. For a text that has them, the reader uses the unit in which every span matches its quoted text or, without a quote, covers whole words.
If no unit fits, or several do, the row is invalid. So is a row with an unknown entity type, overlapping entities or a span outside its text.

An entity that begins or ends within a word does not train, but the rest of its row does. A long text is divided between entities.

### Several labels

`labels` or `label` is a list, or a string whose labels are joined by `,`, `;`, `|`, `#` or spaces. A string that can be divided in two ways is invalid.
A task with up to 256 labels also reads one column of 0 and 1 for each of its labels.

### Pairs

The two texts may also be in columns such as `sentence1` and `sentence2`, `premise` and `hypothesis`, or `source` and `target`. A score may be in `label`, and must lie in the task's `score_range`.

**A pair is never truncated.** If it exceeds `sequence_length`, a node leaves it out and reports that, and a validation set or probe is refused. For embeddings, that limit applies to each text.

Translations may also be in these forms:

- TMX in any declared encoding. Notes, properties and inline codes are dropped. XML entities are never expanded, and a unit that uses one or is malformed is left out.
- A `translation` object, such as `{"en": "It rains.", "de": "Es regnet."}`.
- A table whose header is two languages.
- Two columns with a tab between them and no header, in a directory named `task=NAME`. Otherwise add the header `source` and `target`.

With more than two languages, the task's `languages` selects the texts. `en` matches `en-GB`, but `en-US` does not. A row that lacks one of them is left out, also of a validation set.

The texts of other pairs may be unrelated, so a pair with a label or score never trains embeddings. Without `task`, neither do `premise` and `hypothesis`, two questions, or two addresses or numbers.
If the model also classifies or scores pairs, such a row needs one of the forms above, or the columns `source` and `target` or `anchor` and `positive`.

### Long texts

For a language model, a line of a `.txt` file continues in the next if it has 40 to 255 bytes and does not end a sentence. A line may have any length.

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

## What remains

- **A row that is appended to a cut line.** `2,,"cut` and a line break, followed by `3,ignored,"` and a line break, is also an undamaged record with two lines. No reader of those bytes can tell.
  With random cuts in 1,200 tables per writer, an ignored cell trained in 0 to 14. An agent could remember a line that it saw unterminated, but buffered writers leave such lines all the time, a stopped agent sees none, and a rebuild would forget them.
- **Two different appended headers in one chunk** that both have `text` in the same ignored column look like rows of a column such as `type`.
- **A Delta Lake file** that was moved away from its log has nothing that identifies it.
- **An empty list in `spans` or `labels`** has its documented meaning, even if a member's own program writes it for an unannotated row.

# Changing rules in the dashboard

## Problem

The people who decide a member's rules rarely use a terminal, and the dashboard could only read. It had to upload a probe, draft and try rules, and sign a relaxation.

## The probe's file

`guildhall skill register` parses on the member's machine, and sends only the columns that the model reads. A table of examples often has names or record numbers beside them.

| Option | Why not |
| --- | --- |
| Upload the file, and parse it on the server | The ignored columns leave the member. |
| Port the readers to JavaScript | A second copy of every reader and task kind would drift from the first. |
| Send the header, and let the server choose the columns | In a file without a header, that line is a row. |
| **Select columns in the browser by a rule from the server, and parse the rest there** | Chosen. |

`GET /probe-format` has the names that the model's readers use. The page divides a table by RFC 4180 alone, keeps those columns, and sends JSON Lines in which each row keeps its line number.
`POST /probe-examples` runs the command's own `read_probe` on that, so `guildhall skill verify` accepts the original file. The column `answer` is sent only with the values that reject a row.

A wrong division would upload a wrong column, so the page refuses what the command resolves by comparing dialects: a row of another length, a second header, a backslash before a quote or delimiter, and a quoted TSV cell with both a tab and a line break.
That last rule first covered only tabs. In a CSV file without quoting, one text that began with a quote and a later one that ended with one then enclosed, and uploaded, all cells between them.
A record is now also refused if each of its lines has as many cells as the header, or more.
A seeded test writes 300 tables in four dialects, and each is either refused or read exactly. Parquet, Arrow, TMX, Label Studio exports, compressed files and CoNLL files with further columns are refused with advice,
because the page cannot remove their other fields. A value within a column that is read, such as an extra key of a span, is uploaded with it.

A list in a cell goes to `ast.literal_eval`, which holds the interpreter lock until it ends. The server therefore accepts no table, whose cells can span lines, and no line above 32,768 characters.
A probe of 4,096 short rows takes 0.04 CPU seconds. With the 8 MiB that `PUT /skills` accepts, lines of long lists took 19 s and held the lock for up to 0.19 s at a time,
so a file may have 2 MiB. The parser's CPU time counts toward the member's rate limit.

## Signing

The page first sends the edit unsigned, as the Python client does, because a signature lets nodes drop every rule that it omits. After a 403 it reads the signing context,
and stops if that has other rules than those that the draft began with. It builds the statement from the draft and from named fields of the context, shows it, and signs exactly that text.
A sequence in the future is signed only if the member's own key signed the previous one. WebCrypto imports the seed as a key that cannot be exported, and the file input is reset when the dialog closes.

The operator serves the script, so this protects the key from logs, proxies and a stolen ledger, but not from an operator that changes the page. A page that members host themselves would close that gap, and was not built.

## Timing

With the 11 protected members of `examples/three_professions` on 4 shared cores, in one run, the editor appeared 1.4 s after the sign-in. Uploading and registering 256 examples took 0.2 s,
and signing and saving an edit 0.3 s. The first cost of a trial appeared after 12 s, at 1.8 steps per second.

## In force during a pause

An edit's `effective_step` is an upper bound, which paused training never reaches, so the page showed "Pending" for as long as the pause lasted. It now uses the rule of `guildhall profile wait`:
it reads the profile and then the status, and with no step in flight, every later step pins that version.

# A node's index

## Problem

Version 1 stored one tokenized record per row and was valid for exactly one content of a file. It indexed 19 MB/s on one
core while the node earned nothing, took 53% of a file of short rows, and started again after each appended row.
It also cut texts at `sequence_length`; storing all tokens instead would take 35 to 40% of any text.

## Decisions

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| What the index holds | 12 bytes per block of 2 KB, and a compressed sample count per passage. A visit parses the block and tokenizes one passage. | An offset per row: another 4 to 8 bytes per row, on top of the hash. |
| Duplicates | 64-bit hashes in sorted files that merge geometrically | A set in memory: 200 GB of short rows have over 10^9 hashes. 48 bits would lose 4 distinct rows per million at that size. |
| gzip, zstd, Parquet | A copy in blocks of 16 KB. This misses the 15% target. | One zstd frame or Parquet row group must be decoded from its start for each sample. A sample order that follows the file would give batches of one label from a sorted export. |
| Identity of a state | A sum of position-dependent hashes, so each state is a prefix, and equal rows give equal digests in any format | A chain over segments depends on when appends happened. |
| An edited or removed file | A new generation of the whole index | Removing one file's hashes needs an owner per hash, and must restore its duplicates in other files. |
| Append or edit | Compare the first and last segment; every read compares its block's checksum | Hashing the old part reads 200 GB for one appended row. |
| Ledger events | One per fourfold growth while indexing, then an interval that doubles up to an hour | One per append is 17,280 events a day for a file that grows every 5 s. |

## Measurements

One run each, at a load of about 80 on 32 cores. [The last section](#a-20-gb-node) has the 20 GB node, which reported 6 sizes
and was skipped in 3 of 1,114 steps. Per CPU second, a process indexes 36 MB of its 1 KB rows, or 6.8 MB of 61-byte CSV rows.

| Data, with 2 processes | Size | First commit | Complete | Index | 10 samples |
| --- | --- | --- | --- | --- | --- |
| 50,000 JSON Lines files | 132 MB | 3.5 s | 45 s | 6.6% | 23 ms |
| CSV with 67-byte rows | 67 MB | 2.1 s | 8.5 s | 12.6% | 6.3 ms |
| JSON Lines with 265-byte rows | 53 MB | 2.1 s | 2.2 s | 3.7% | 2.2 ms |
| The same as zstd | 17 MB | 2.1 s | 2.6 s | 131% | 3.0 ms |
| The same as Parquet | 29 MB | 2.1 s | 2.8 s | 79% | 3.1 ms |

A file that grew every 5 s, always ending within a row, was applied in 465 of 469 steps and reported 7 sizes in 2 minutes.

## Wrong guesses

- The polling interval first followed the CPU time of the previous pass, to bound the cost of listing many files. That time
  included indexing, so the next append took 17.6 s to be reported. The interval now follows the number of files.
- A larger file was assumed to be a possible append in every format. A rewritten Parquet file that happened to be larger
  was then still read from its copy.
- Parts of equal length avoid a last sample of one token, but differ from the truncated samples in stored pools and
  probes. The disjointness check therefore compares both forms.

## Files as tools write them

| Problem | Chosen | Rejected |
| --- | --- | --- |
| PyArrow refuses gzip with zero padding | The standard library's reader | Adding xz the same way: `lzma.open` silently returned 5 of 10 rows of two streams with padding between them. |
| A block is parsed again for each sample, so a newly valid label such as `1.0` would shift the samples of an old index | Each segment records its reader version | Rebuilding old indexes, after which earlier entries would not verify |
| The first part of a rewrite was indexed at once, and the remainder waited for the interval of earlier appends | A new generation resets the interval | Indexing whenever a file is idle gives one event per append. |
| The checksum of a compressed or Parquet file was computed concurrently with the scan, so a rewrite could pass as an append and keep outdated rows | The checksum precedes the scan, which delays the first commit by one read of the file | Discarding the scan if the signature changed would rebuild the index after an ordinary append. |
| `hashing` split words at combining marks | A `revision` that new cooperatives record, like a Hugging Face commit | A new default name would change the meaning of files that omit `tokenizer`. Joining marks alone makes a Thai sentence one token. |

CPU seconds to index a file in one process, in three alternating runs on a loaded machine. The ranges overlap.

| File | Before | After |
| --- | --- | --- |
| 98 MB of ASCII JSON Lines | 4.9, 6.5, 4.0 | 6.4, 6.3, 4.6 |
| The same as gzip | 9.9, 9.5, 6.6 | 10.3, 8.1, 9.5 |
| 22 MB of Devanagari | 3.3, 3.5, 1.9 | 2.9, 1.8, 2.1 |

## A 20 GB node

One run of `python -m experiments.large_node`: 20 GB of JSON Lines, the `hashing` tokenizer, and a whole cluster on
6 cores of an overloaded 32-core AMD EPYC.

| Measure | Result |
| --- | --- |
| From the cluster's start to the node's first applied update | 12 s |
| To the complete index of 102 million samples, 1.7% of the data | 582 s |
| From an append of 100 MB to its ledger event | 4.8 s |
| Reading 10 random samples, median | 2.8 ms |

## The design in release 0.5.0

### An agent's dataset

A name with `*` or `?` is a pattern, in which `[0-9]` is a set of characters. In a path with such a name, so is a name with a range, as in `2027-0[1-6]/*.csv`.
A name that has existed is always literal, even after you remove its file or directory. The agent records such names in `data_directory`.

Within a directory or pattern, the agent ignores other extensions, names that begin with `.` or `_`, and the trash and snapshot directories of file servers,
such as `#recycle`, `@Recycle`, `$RECYCLE.BIN` and `~snapshot`. It indexes the files in the background, and trains on what is indexed so far. It leaves out:

- rows that repeat the task, target and texts of another row in any of its files, apart from letter case and spacing;
- invalid rows, and a file that is mostly invalid or cannot be read;
- rows without a label, unless the model has a task for unlabelled text.

`guildhall node data --config FILE` shows how far indexing has progressed, and how many rows are used and left out. With `--left-out`, it lists each invalid, rejected or unlabelled row.

A rule that excludes any labelled task also omits unlabelled rows that [name no task](task-files.md#ambiguous-files). In a model with only classification and `masked-token`, a table with one column and lines of text without tabs are exempt.

**The files of a transactional table are refused**, here and in validation sets and probes, because they keep rows that
the table has deleted or replaced. Export the current rows to another directory. Tables such as Delta Lake, Iceberg and Hudi are recognized by their marker files. A table whose metadata is stored elsewhere is not recognized.

### Changing the files

The agent notices appended rows and new files within seconds, or within an hour if the data keeps growing. If you edit or remove a file, change its dialect, or change the first item in `paths`,
it indexes everything again. To [verify earlier entries](../docs/profiles.md#verify-an-entry) after an edit or removal, you need a copy of the old files and index.

**Once you have removed a row or a file, or saved `paths` without it, no visit that begins afterward uses it.** Each visit compares
what it reads with the file. The agent also compares all files with the index before it reports their size, and then every 2 seconds plus four
times the duration of that comparison. Three kinds of change are noticed only then:

- a change of a CSV header, or a continuation of a last line that had no line break (in a compressed file, only when the new rows are indexed);
- a directory that becomes a transactional table;
- an edit of a compressed file that also grows, if the last 1 MiB of its indexed bytes stay the same and at the same offset.

### The index

Each node has its own index in `data_directory`, and only its agent writes to it. For uncompressed text files, it takes 8 bytes per row plus about 1% of the data. Compressed files, Parquet, Arrow,
TMX and JSON arrays have no random access, so it holds a compressed copy of their text. **Protect the index like the data.**

A running agent erases that copy when you edit or remove the file. That takes about an hour if no file remains, and up to an hour in the index of an
earlier model or first path. Those indexes keep their row order, so their entries still verify. So do the last 8 that were rebuilt after an upgrade or a change of dialect,
because `paths` no longer selected an existing file, or because a whole directory was missing or empty, as that of an unmounted volume is.

If you delete the index, the agent rebuilds it. But only the index records the order in which rows were added to several files, and without that
order you cannot verify earlier entries. `data_directory` also holds the node's [noise key](noise-floor.md#the-noise-floor), which cannot be rebuilt.
Subdirectories with 64-character names hold indexes from release 0.1.0, which are needed only to verify that release's entries. The agent erases their tokens within an hour when a file changes or leaves its `paths`.

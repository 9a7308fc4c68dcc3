# Random access to members' files

## Problem

A visit reads a few dozen samples at random indexes from up to 200 GB, within a deadline of about a second. The
files are JSON Lines, CSV with multi-line fields, or Parquet.

## Options

| Option | Result |
| --- | --- |
| Byte offsets into the data file | Not built. It takes only 8 bytes per sample, but Parquet rows have no offsets, and each format would need a second parser for single rows. |
| Read Parquet row groups on demand | PyArrow's defaults wrote 500,000 rows (477 MB) as one group, and reading it took 2.7 s of CPU time. A visit may touch one group per sample. |
| Tokenize once into fixed-size records | Chosen. One streaming parser per format, and one `pread` per sample. Every row is validated before training. |

On an overloaded 32-core AMD EPYC, one run each:

| File | Indexing | Peak resident memory |
| --- | --- | --- |
| 20 GB of JSON Lines (1,000 distinct lines, repeated) | 1,054 s elapsed | 40 MiB |
| That Parquet file | 20 s of CPU time | 102 MiB |

## Costs

We guessed 16 microseconds per sample and measured 41 to 53, so 200 GB would take about three hours to open for the
first time. Indexing uses one core; files are independent and could be indexed in parallel. The index was 8% of
the data at 32 tokens, and would be as large as the data at 512. It also reveals the text.

Changes are detected from file metadata, because hashing the content at each start would read the whole dataset.
The change time is included, since a copy can preserve size and modification time. At first `chmod` therefore
caused hours of indexing. Now a metadata change causes the file to be hashed, and the index is named by that hash.

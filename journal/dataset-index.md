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

# Old indexes kept removed text, and an unmounted volume lost the row order

**Found by** the independent tester of clients (a model), by reading the code.

**Symptoms.** The index of an earlier model or first path kept its copy of a deleted compressed file. So did that of a node without any file.
Conversely, a second volume that was briefly unmounted reset the index, after which earlier entries could not be verified.

**Cause.** The copied text and the row order could only be kept or deleted together.

**Fix.** An index can now lose its text and keep its order; verification then parses the files themselves. The indexer does that to unused indexes
whose files have changed, and to its own after an hour without files. It keeps such a copy before a reset that a missing or empty directory caused.

The independent reviewer (a model) showed that nothing was erased after consent was withdrawn, because no indexer runs then. The idle agent now does it.

**Test.** `tests/data/test_index_cleanup.py`.

**Cost.** Up to 8 copies of the row order, each about 1% of the data. Verifying with one decompresses a file up to each sample.

**Release 0.1.0.** Its indexes do not name their files, but their directories are digests of the paths. The agent keeps those whose file is configured and still begins with the indexed bytes.
Of the others only the size remains, from which verification knows how many rows to parse again.

The first version compared file times. The independent reviewer (a model) showed that `chmod` then erased an index, and that a quoted TSV text was parsed
differently afterward. The agent now compares the stored digest, and verification applies that release's quoting.

# Removed data was disclosed and trained on

**Found by** the independent tester of clients (a model). The tester of upgrades (a model) found the locked-out agent.

**Symptoms.**

1. One save of `agent.toml` dropped a file from `paths` and gave consent. The agent reported and trained on that file, without end on a full disk.
2. `entry verify`, given a moved file, put its rows back into training.
3. A compressed file was replaced with a larger one, and its old rows trained for as long as the indexer was busy.
4. A command of a newer release marked the index with its version, so an older agent refused it.
5. Appends to a file with a row above 4 MiB took the node out of training.

**Causes.** The agent trusted whatever the stored index held, and left all comparisons to its indexing process. Commands opened the
same index for writing. For text that the index holds as a copy, a visit guessed from the file's size and type whether it had been appended to.

While fixing this, a related defect appeared: rows that were appended to a compressed file during its scan were indexed, but its checksum did
not cover them, so removing them was never noticed.

**Fix.**

- `ChangeDetector` decides whether an index has only current rows. The agent runs it before it serves a state and periodically afterward. The indexer runs it before and during a pass.
- A visit that reads a copied block of a changed file compares the block's source: its chunk, or the last 1 MiB of the indexed part of a compressed file.
- A scan reads no further than its checksum covers, and a reset deletes before it writes.
- Commands open the index read-only, and index into a temporary directory.

Comparing the whole compressed file in a visit was rejected: a large log that grows every few seconds would make every visit late.

The independent reviewer (a model) showed that the first fix missed a redaction of a very long row in the middle of a file that also grew.
The comparison of such a file now includes every copied segment.

**Tests.** `tests/agent/test_removed_rows.py` runs an agent process against a recording worker, also under seeded random appends, rewrites,
removals, configuration changes and commands. See also `tests/data/test_copied_blocks.py` and `tests/member/test_node_data.py`.

**Cost.** The index has a new field, and format version 4. The agent lists its files, and reads changed ones, in addition to its indexer. It serves
nothing during the comparison that precedes a new size. The first visit after an append reads up to 1 MiB more of a compressed file, or the chunk of a very long row.
The preflight no longer leaves an index for the agent.

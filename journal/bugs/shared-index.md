# Two nodes reset each other's index

**Found by** a model that reviewed the index.

**Symptom.** Two agents with one `data_directory` and first path, but different further paths, rebuilt their index without end.

**Cause.** Only the model and the first path named an index. Each indexer took the other node's files for removed ones.

**Fix.** The first agent that opens an index marks it with a digest of its node's name. Another node uses a directory with that digest in its name.
Naming every index by its node was rejected, because all existing indexes would be rebuilt.
The independent reviewer (a model) showed that an index which was deleted under a running agent lost its mark, so the indexer now renews it.

**Test.** `test_nodes_with_one_data_directory_and_first_path_serve_their_own_files` in `tests/agent/test_removed_rows.py`.

**Cost.** Nodes with equal paths no longer share an index, and a renamed node indexes its files again. Verification finds the earlier index.

# Above 16 MiB of control state, every snapshot delta held the excess

**Found by** the independent reviewer of the libraries (a model).

**Symptom.** An unchanged state of 24 MiB had a delta of 4.2 MB instead of a few kilobytes.

**Cause.** Zstandard's two fast strategies index only the last 16 MiB of a dictionary.

**Fix.** A larger base uses the greedy strategy, with a hash table entry for every four bytes. The format is unchanged. These deltas are of states with 50 changed members:

| Parameters | 24 MB | 96 MB |
| --- | --- | --- |
| Fast, as before | 4.1 MB in 0.4 s | 42 MB in 4.2 s |
| Fast with long-distance matching; double fast | 4.1; 4.0 MB | 42; 41 MB |
| Greedy with the earlier table size | 12.9 MB | 2.2 MB |
| **Greedy with the larger table** | About 30 KB in 0.7 s | About 40 KB in 3.5 s |

Splitting the state into parts was not built: it changes the format, and an insertion shifts data across their boundaries.

**Test.** `test_delta_of_a_large_control_state_holds_only_its_change`.

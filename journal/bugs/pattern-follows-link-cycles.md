# A pattern with ** hung on cycles of symbolic links

**Found by** the third independent tester of clients (a model).

**Symptom.** With two links to a parent directory, the agent never finished listing its files, and stopped training after the next change.

**Cause.** Python's recursive `glob` follows links until the system's limit, which gave 2^40 paths.

**Fix.** `**` enters no directory that it is already within, like the listing of a directory.

**Test.** `test_recursive_pattern_ends_at_a_cycle_of_links`.

**Cost.** An index that lists a file again behind such a cycle is rebuilt once.

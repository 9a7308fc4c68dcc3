# Each new size disconnected a node with many files for a whole listing

**Found by** the independent tester of sizes (a model).

**Symptom.** A node with 150,000 files was absent for 69 to 139 consecutive steps whenever it reported a new size.

**Cause.** The agent stopped serving first, and then listed and compared all files.

**Fix.** If the index has only grown, the agent keeps serving the earlier rows during that comparison. An edit or removal that the comparison finds still stops the service at once.

**Test.** `test_node_serves_its_earlier_rows_while_it_compares_the_files_of_a_new_size`.

# `entry verify` ignored a copy of the index

**Found by** the independent tester of clients (a model).

**Symptom.** With the copies of the files and the index that the manual asks for, a correct entry failed with "the data differs".

**Cause.** An index's name and its file paths are derived from absolute paths. The copy was not found, and a new index had another row order.

**Fix.** Verification searches every index in `data_directory` for the recorded digest. It then matches each indexed file with a listed one by
content, trying the most similar path first. Storing relative paths would not have helped the copies that members already have.

**Test.** `test_row_order_is_found_in_a_copy_of_the_files_and_index` in `tests/member/test_node_data.py`.

**Cost.** Verification reads each copied file once.

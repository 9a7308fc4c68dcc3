# A name with square brackets became a pattern, and unlisted files trained

**Found by** the third independent tester of clients (a model).

**Symptom.** After the listed `tickets[1].jsonl` was deleted, the agent trained on an unlisted `tickets1.jsonl`. The pattern `*.jsonl` in the
directory `Exports [2026]` selected the files of `Exports 2`.

**Cause.** A path was literal only while all of it existed. Otherwise each of its names was a pattern, including the directory that precedes a relative path.

**Fix.** Only a name with `*` or `?` is a pattern, and the existing directories at the start of a path are literal.

An independent reviewer (a model) showed that this dropped the files of a working pattern such as `2026-0[1-2]/*.jsonl`, and with them the index's row order.
In a path with a wildcard, a range now keeps its meaning. Other sets stay literal there, or a removed `Exports [2026]` would again select `Exports 2`.
An index is archived before its reset if a file that it loses still exists.

**A name that is itself a valid pattern**, such as the directory in `customers [1-3]/*.jsonl` or the file `why?.csv`, still selected other files once it was removed.
The configuration cannot say which was meant. A separate `patterns` key would say it, but would change the meaning of every stored configuration with a pattern.
The index cannot remember it either, because the removal resets the index. Enrollment and the indexer therefore leave an empty file in `data_directory/literal-paths`
for each such name that exists or has an indexed file. `test_removed_name_does_not_become_a_pattern` covers it.

**Tests.** `test_removed_file_with_square_brackets_is_not_replaced_by_an_unlisted_one`, `test_unlisted_file_keeps_the_row_order`, and the tests of patterns in `tests/data/test_file_dataset.py`.

**Cost.** A pattern such as `2027-0[1-6].csv` or `202[67]/*.csv`, which the manual never described, needs a `*` in the same name. Until then the agent reports that it matches no file.

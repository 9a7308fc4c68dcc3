# A name with square brackets became a pattern, and unlisted files trained

**Found by** the third independent tester of clients (a model).

**Symptom.** After the listed `tickets[1].jsonl` was deleted, the agent trained on an unlisted `tickets1.jsonl`. The pattern `*.jsonl` in the
directory `Exports [2026]` selected the files of `Exports 2`.

**Cause.** A path was literal only while all of it existed. Otherwise each of its names was a pattern, including the directory that precedes a relative path.

**Fix.** Only a name with `*` or `?` is a pattern, and the existing directories at the start of a path are literal.

**Tests.** `test_removed_file_with_square_brackets_is_not_replaced_by_an_unlisted_one`, and two tests of patterns in `tests/data/test_file_dataset.py`.

**Cost.** A pattern such as `2027-0[1-6].csv`, which the manual never described, needs a `*` in the same name. Until then the agent reports that it matches no file.

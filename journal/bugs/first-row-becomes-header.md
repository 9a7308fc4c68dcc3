# The first row of a file without a header became its header

**Found by** the independent tester of the new readers (a model), as a lead.

**Symptom.** A file that began with `1,text,Call me.` trained its column of channels.

**Cause.** A first line with the cell `text` was always the header.

**Fix.** The file is refused if that is the line's only known name, another of its cells is unlike a name, and a different line has the same word in that column. Either sign alone also fits an ordinary file, such as one with years as column names, or a list of words.

**What remains.** A first row without both signs is also a valid header; see `tests/known_issues/test_node_data.py`.

**Test.** The case "first row with a name" in `tests/data/test_ambiguous_files.py`.

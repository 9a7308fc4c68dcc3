# Documents without a line break, and nested entities, were refused

**Found by** the independent tester of the new readers (a model), before their release.

**Symptom.** No file of a corpus with one document per `.txt` file trained, because none ended with a line break. A CoNLL file with a second column of nested entities was refused too. Release 0.5.0 read both.

**Cause.** A document counted as a last line that may be cut, and nested entities as a second candidate for the tags.

**Fix.** A text file without any line break is one document, which the end of the file terminates. A later column of tags is no candidate if all its entities lie within those of the first, none equals one of them, and it omits some of their tokens. A prediction or a second annotation fails that test.

The end of a compressed stream terminates its last row too, because every codec fails on a truncated stream. The first version of this fix left that out, which refused whole archives that their member cannot edit.

**What remains.** A text file that is cut within its first line, or any file that was cut before it was compressed, trains a part of its last cell.

**Test.** The cases "one document per file" and "nested entities", and `test_only_the_end_of_a_compressed_stream_terminates_its_last_row`, in `tests/data/test_ambiguous_files.py`.

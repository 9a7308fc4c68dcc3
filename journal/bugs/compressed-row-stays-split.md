# A compressed file that paused within a row kept that row split

**Found by** the third independent tester of clients (a model).

**Symptom.** A writer paused between two compressed streams, within an ignored note. The rest of the note became a row, and trained.

**Cause.** The check for a continued last line read the file's bytes, so compressed files skipped it. Their scan resumed within the row.

**Fix.** That scan, which decompresses the indexed part anyway, makes the check. The index is then rebuilt, as for an uncompressed file.

**Test.** `test_compressed_stream_that_continues_an_indexed_row_replaces_it`.

**Cost.** One rebuild for each such pause of at least 6 seconds.

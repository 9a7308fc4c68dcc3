# Deleted rows trained from moved table files, or from a directory named Trash

**Found by** earlier reviews by models; it was a known issue of release 0.5.0.

**Symptom.** Only markers in the table's directory were checked.

**Cause.** The files of Iceberg and Hudi were recognized by their directory alone, and `Trash` can be an ordinary name.

**Fix.** Their Parquet footers identify them too. A directory named `Trash` is left out with a message. Delta Lake writes nothing into a data file that identifies it.

**Test.** `tests/data/test_ambiguous_files.py`, case "deleted files".

# An ignored column trained after a header that resembled a row, or with R's row names

**Found by** earlier reviews by models; it was a known issue of release 0.5.0.

**Symptom.** The rows after such a header trained another column. A backslash at the end of a cell made R's row name a text.

**Cause.** A header had to consist of short names, and MySQL's dialect explained the surplus cell.

**Fix.** The only line of a chunk with the text column's name in an ignored column ends the file. A file whose rows all have a surplus cell needs `dialect`.

**What failed or remains.** A row that is appended to a cut line stays open; see [the design](../one-interpretation-per-row.md#what-remains).

**Test.** `tests/data/test_ambiguous_files.py`, cases "appended header with a sentence", "row of names", "row names".

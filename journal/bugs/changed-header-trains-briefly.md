# Rows trained under a changed header until the next comparison

**Found by** earlier reviews by models; it was a known issue of release 0.5.0.

**Symptom.** A visit after the edit still read the former column.

**Cause.** A visit compared only the blocks of its rows.

**Fix.** The index stores the range and checksum of each header, and each visit compares them.

**What failed or remains.** An edit of a compressed file that also grows is still noticed only by the comparison, because a visit cannot read a whole archive.

**Test.** `test_visit_notices_a_changed_header`.

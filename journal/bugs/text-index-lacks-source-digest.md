# An earlier index of plain text could make an original count as the copy

**Found by** earlier reviews by models; it was a known issue of release 0.5.0.

**Symptom.** That index had no source digest, on which a model change relies.

**Cause.** Indexes of plain text were exempt from rebuilds.

**Fix.** Every index of an earlier reader is rebuilt.

**Test.** `test_index_of_plain_text_from_before_source_digests_is_rebuilt`.

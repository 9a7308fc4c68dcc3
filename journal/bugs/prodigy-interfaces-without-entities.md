# Incomplete entities trained from three of Prodigy's interfaces

**Found by** the independent tester of the new readers (a model), with rows that it wrote in Prodigy's format.

**Symptom.** A review of `ner` suggestions, a `choice` row with a highlighted span, and a `relations` row without spans all trained the tagger, with every other word as no entity.

**Cause.** One list of complete interfaces served both entities and labels, a review's `view_id` was not read, and token objects counted as proof that entities had been annotated.

**Fix.** Each kind of target has its own list, and a review counts as the interface that it reviews. A `relations` row is used only if it has spans.

**Test.** The case "interfaces without complete entities" in `tests/data/test_ambiguous_files.py`, and `create_prodigy` in the property test.

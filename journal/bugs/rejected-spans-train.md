# Prodigy's rejected spans trained as entities

**Found by** the independent tester of the member's programs (a model), and an independent tester (a model) who compared the readers with public reports about their formats.

**Symptom.** A span with the answer `reject` was an entity, and the other names of a binary annotation were not.

**Cause.** Only the row's answer was read.

**Fix.** A row is left out if a span is not accepted or has an unknown key, or if its interface judges one suggestion. Dropping only that span would teach that its words are no entity, which nobody decided.

**Test.** `tests/data/test_ambiguous_files.py`, case "answers of spans".

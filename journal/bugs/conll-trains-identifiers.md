# A CoNLL file trained and uploaded its identifiers

**Found by** the independent tester of the member's programs (a model).

**Symptom.** With the header `patient_id`, `token` and `tag`, the identifiers were the tokens. Of two columns of tags, the last trained.

**Cause.** The columns were chosen by position, and the header was only skipped.

**Fix.** A header's names decide. Otherwise exactly one column may hold the tokens, and exactly one may have the model's entity types. An appended header with other columns ends the file.

**Test.** `tests/data/test_ambiguous_files.py`, cases "identifier under a header", "identifiers without a header", "two columns of tags", "appended columns in another order".

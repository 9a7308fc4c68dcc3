# An upload got 422 while the API server could not download the tokenizer

**Found by** a model that read the upload routes.

**Symptom.** During an outage of the model hub, a valid probe or validation set was refused as invalid, so the client tried no other server.

**Cause.** Loading a tokenizer reports each failure as invalid input, which is right only where the caller names the tokenizer.

**Fix.** An API server answers with 503 whenever it cannot load the ledger's tokenizer.

**Test.** `test_server_that_cannot_download_the_tokenizer_answers_with_a_retryable_status` in `tests/api/test_tokenizer_check.py`.

**Cost.** None.

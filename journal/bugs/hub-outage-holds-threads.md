# During an outage of the model hub, uploads took every thread of an API server

**Found by** a model that read the upload routes.

**Symptom.** On a server that had not cached the tokenizer, each upload of a probe or set held a thread until the hub's library gave up.
A member runs one upload at a time, but enough members together delayed the standings and breakdowns of all others. Vetoes use no thread.

**Cause.** Each request tried its own download.

**Fix.** All uploads of a server wait for one download. A failure is not cached.

**Test.** `test_uploads_share_one_thread_while_the_download_of_the_tokenizer_hangs`, with a mocked download.

**Cost.** None. An upload still gets its 503 only when the download has failed.

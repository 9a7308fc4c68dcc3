# An export that failed midway did not say why

**Found by** a fault trial that was aimed from the code (by a model). With a probe lost on every replica, `export --assets` retried and then reported only a closed connection.

**Cause.** The export is streamed, so status 200 is sent before any file is read. Every later error, also a lost model, could only close the connection.

**Fix.** The server sends the problem as the last bytes of the body and still closes the connection without the final chunk, so no client takes the file for complete.
The client raises that problem when a body ends early, and retries only if its status calls for that.

**Rejected.** Checking the files beforehand reads everything twice, and misses a failure during the download. HTTP trailers are supported by neither uvicorn nor httpx.

**Tests.** `tests/api/test_lost_files.py`.

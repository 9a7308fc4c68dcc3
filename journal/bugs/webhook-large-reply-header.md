# A long reply header made a delivered event repeat

**Found by** the independent tester of libraries (a model).

**Cause.** aiohttp accepts 128 headers of 8,190 bytes.

**Fix.** The limits are 256 headers of 64 KiB, and `last_error` names them.

**Test.** `test_reply_with_large_headers_confirms_the_event`.

# A webhook went to a changed URL

**Found by** the independent tester of other projects' bug reports (a model). `%3A` arrived as `:`.

**Cause.** `yarl.URL` normalizes escapes and dot segments.

**Fix.** The path and query are sent unchanged, except that characters outside ASCII are escaped.

**Test.** `test_request_target_is_that_of_the_url`.

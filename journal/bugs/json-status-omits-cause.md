# `ledger status --json` did not say why a replica was unreachable

**Found by** a model that compared the command's two output formats.

**Cause.** The JSON has each replica's own answer, or `null`, and only the table had the request's error.

**Fix.** The command writes each such error to standard error. The JSON is unchanged, because a script that tests for `null` would take an object for a running replica.

**Test.** `test_json_status_says_why_a_replica_is_unreachable`.

**Cost.** None.

# `token renew` as root locked the token file's owner out

**Found by** the independent tester of the clients (a model).

**Cause.** The command replaced the file with one that only its caller could read, and revoked the old token.

**Fix.** It keeps the file's owner, group and mode, with the function that rewrites `agent.toml`.

**Test.** `test_renewal_keeps_the_owner_and_mode_of_the_token_file`.

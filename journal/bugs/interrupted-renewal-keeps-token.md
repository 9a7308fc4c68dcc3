# A repeated renewal left the original token valid

**Found by** the fourth independent tester of the operator's tools (a model).

**Symptom.** `token renew` was killed after it had replaced the token file. The repeated command succeeded, but the original token still worked.

**Cause.** Only the interrupted process knew which token it had yet to revoke.

**Fix.** The command writes that token's SHA-256 to a file before it replaces the token, and deletes the file after the revocation. A repeated command revokes all tokens that the file names.
Revoking first was rejected, because an interruption would then leave the holder without a token.

**Test.** `test_repeated_renewal_revokes_the_token_of_the_interrupted_one`.

**Cost.** One more request and one temporary file per renewal.

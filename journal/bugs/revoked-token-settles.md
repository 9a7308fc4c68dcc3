# A revoked token settled a month

**Found by** the independent access tester (a model), which sent a settlement's headers, revoked the token, and sent the body 40 s later.

**Cause.** The token was checked before the body was read. Control events checked it again, but the treasury's transactions did not.

**Fix.** A revocation rewrites one of 256 keys, chosen by the token's hash. Each write reads that key after its body, authenticates again, and makes its transactions conditional on the key.

**Test.** The two revocation tests in `tests/api/test_delayed_writes.py`.

**Cost.** The etcd read that [tickets](delayed-writes.md) need anyway.

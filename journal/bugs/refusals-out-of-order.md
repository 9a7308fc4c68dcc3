# Concurrent changes received each other's refusals

**Found by** the independent core tester (a model), before the code was released.

**Symptom.** A token's revocation returned 204, and the token stayed valid. Other requests got errors that named another caller's token.

**Cause.** When a retried batch accepted no change, it returned its refusals in the order in which they were found, and those for stale guards came first.
The revocation received the `NotFoundError` of a repeated revocation, and took it as proof that its own token was gone.

**Fix.** One function orders all outcomes of a batch by index. A revocation ignores that error only if a new view lacks its token.
The two other batchers give every caller the same view, so they have no order to confuse.

**Test.** `test_each_caller_receives_its_own_refusal_when_a_retried_batch_accepts_nothing` in `tests/ledger/test_metadata.py`.

**Cost.** One more read when two revocations of one token race.

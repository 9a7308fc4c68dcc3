# A timed-out write overrode later ones

**Found by** the independent money, history, client and access testers (models).

**Symptoms.** A delayed duplicate of an exclusion followed its revocation, and the member was settled at 0. Delayed pay rules took effect in the middle of the next month.
A delayed renewal invalidated the certificate that its retry had returned.

**Cause.** Nothing told a late attempt from a new decision. Appends were conditional only on the control log's sequence, so a month's end or a write that changed nothing did not invalidate them.

**Fix.** A ticket holds the ledger's revision from before a request's first attempt. Each write stores its ticket under its subject in the same transaction, and an earlier ticket is refused.
The append of pay rules also requires an unchanged calendar. Renewals that workers relay have no ticket, so all renewals from one certificate stay valid until one of them is renewed.

**Rejected designs.** Requiring an unchanged control sequence would let members' edits starve the treasurer. Claiming the subject before the write would let a refused request cancel a valid one.

**Test.** `tests/api/test_delayed_writes.py` delays every write on both links.

**Cost.** One more etcd read per write and one more HTTP request per ordered write, except for ordinary profile edits. An append holds 60 changes instead of 100.
A client without tickets is [ordered by its connection](delayed-write-without-ticket.md).

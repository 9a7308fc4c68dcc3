# Backups stopped working as payouts accumulated

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** With 400 members and 36 paid months, every `ledger backup` over a link of 20 Mbit/s failed with `no etcd member committed the transaction`.

**Cause.** One transaction with a deadline of 5 s read all keys, including one per member and month. Its hedged copies competed for the link until none finished.

**Fix.** The dump reads pages of 500 keys at one revision. That backup now takes about 3 s, and moves 5 MB instead of 12. Pages at the latest revision were rejected, because a backup could then hold a payout of a month that it has not settled.

**Limit.** etcd keeps a revision for at least 120 s, which is about 300 MB at that rate. Small pages are still hedged.

**Tests.** `test_dump_reads_one_revision_in_bounded_pages_beside_writes`. `tests/testing/test_memory_store.py` compares a read at an earlier revision with etcd's.

# A returning replica sealed aborted steps

**Found by** the independent ledger tester (a model).

**Symptom.** One machine died while its replica held uncommitted steps on both sides of a segment boundary. It returned two
segments later. The API then served other scores and balances for committed steps, and peers that repaired from it copied them.

**Cause.** Repair took a segment's last hash from the first record of the next segment's file, which was aborted too. It also
accepted a peer's records without comparing their hash, and reads trusted a segment's own snapshot.

**Fix.** A sealed segment's last hash now has two sources: the committed state in memory, and the first record of the next
segment once that segment is verified. Each start verifies all segments from the head downward, which also finds those that
release 0.3.0 sealed wrongly. Reads and repairs use only these hashes. Catch-up links the fetched records to the head before it
stores any, and first deletes the weights files that contradict them.

Comparing each segment only with its successor would have been cheaper, but accepts two wrong segments in a row.
The first version only queued the weights files for a check. A random campaign showed that a second restart forgot that queue.

**Test.** `tests/ledger/replica/test_history_verification.py`. The simulator now keeps a replica away for up to four segments
after a failure at a boundary. With the replica code of release 0.3.0, seeds 37, 40 and 75 then reported the bug.
`tests/testing/simulator/test_long_absences.py` puts the defect back and expects that report.

**Cost.** A starting replica reads all its records once, and has pending repairs until then. Meanwhile it refuses reads that are
more than 64 segments before the verified part. A record that is lost on every replica makes the earlier steps unreadable too.
Storing a step and the formats are unchanged. A [cache of the verified links](../large-cooperative.md#after-a-restart) has since removed the refusals.

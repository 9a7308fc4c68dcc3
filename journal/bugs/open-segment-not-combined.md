# Damaged copies of the open segment were not combined

**Found by** a model that read the journal and the documents for known limits.

**Symptom.** Each replica restarted with a different record of the open segment damaged. The ledger paused for good, although every record had two intact copies.

**Cause.** Only the repair of sealed segments combined frames. A starting replica also rewrote its open segment up to the first
damaged record, which destroyed the intact records after it.

**Fix.** Catch-up and repair share `fetch_verified_records`, which falls back to the intact frames of all copies and selects among them by hash.
A replica rewrites its open segment only once it or a peer holds the head.

**Test.** `test_open_segment_damaged_at_a_different_offset_on_every_replica_is_merged` in `tests/ledger/replica/test_history_verification.py`.

**Cost.** A catch-up that no peer can answer makes one more request per segment to each peer.

# Snapshots repeat a member's state outside its budget

**Found by** a model that read the journal for known limits.

**Symptom.** A member at all its limits adds 120 KB to each snapshot, which is 40 MB per day for each step per second. That takes 256 tokens, 32 skills, and 256 nodes with random
names and digests, of which 64 have 17 certificates each.

**Cause.** Every segment's snapshot has the whole control state, so that it can be read and repaired alone.

**The bound.** Each part of that state has a limit. When the member replaced every token, certificate, dataset and rule 12 times, the size stopped growing at the fifth time.
Only the operator can raise it: a restore suspends the member's tokens, which then do not count toward their limit, and a model change keeps the digests of its probes.

**Fix.** Older snapshots now store [deltas](../snapshot-deltas.md). Four earlier options had been rejected. We measured the last two options with a prototype of the encoding, and built neither of the others.

| Option | Assessment |
| --- | --- |
| Charge the repetitions to the budget | They continue without any request, so there is nothing to refuse. |
| Keep every 16th snapshot | At 400 members, the replay for one read of an old state would take up to 2.3 s, extrapolated from 64 steps. |
| Store each member's state once, by its digest | An idle member adds 43 bytes per snapshot. But one change per segment, charged at 365 bytes, adds 117 KB again. |
| Store each node and token once, by its digest | The digests alone add 16 KB per snapshot, still outside the budget. The member needs 514 files, and one damaged file affects many segments. |

**Test.** `tests/ledger/store/test_snapshot_size.py` checks the bound. `tests/ledger/store/test_snapshot_deltas.py` checks the growth.

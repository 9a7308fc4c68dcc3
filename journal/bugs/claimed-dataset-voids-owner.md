# A modified older node could void another member's dataset

**Found by** the review of [an earlier fix](copy-enrolled-at-model-change.md) (a model). It was a known issue of release 0.5.0.

**Symptom.** An older node reported another member's dataset digest with its own unchanged source digest. The owner then counted as the copy, and kept only the minimum quota.
The known issue named a model change, but the claim worked at any time.

**Cause.** A node kept its priority on its own word that its files were unchanged.

**Fix.** The state also records when a member first really reported a dataset and a source digest. A node is a copy only if one of those precedes it, or if it was that node's copy before. Otherwise both count.
A flag on the claiming report was rejected, because a second report would have cleared it.

**What remains.** If both members consent and the older one really holds the rows, the test for repeats still discounts the owner. `tests/known_issues/test_pay.py` shows that.

**Tests.** `test_modified_older_node_cannot_claim_anothers_rows_for_its_own_files` and the following ones in `tests/accounting/test_dataset_priority.py`.

**Cost.** A copy in another file format that is first reported between a model change and the original's update now counts, as a copy with one changed row always has. Snapshots store up to six more integers per node.

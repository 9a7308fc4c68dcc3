# A copy displaced the first reporter of a dataset

**Found by** the independent upgrade tester after a model change, the independent clients tester after an outage of a data volume,
and the independent core tester after sorting a file (all models). The original was discounted by 99%, and the copy was paid in full.

**Cause.** Every change of a node's digest reset its priority.

**Fix.** `accounting/control/dataset_priority.py` keeps the priority in three cases: a node of the member has reported that set of rows before;
the dataset has its earlier size after a model change; or the competing node has held a copy of this node's data. Events of earlier record
formats replay as before, so a priority that was lost before the upgrade stays lost until the copy is removed.

**Rejected.** Keeping the priority whenever one part of the digest is unchanged lets a node combine its own part with another member's.
Carrying it over to the first report after a model change misses large datasets, which report partial indexes first.
The first version let a copied node keep its priority for rows that it added later; `tests/learning/test_passes.py` caught that.
An independent review (by a model) found the same for rows added at a model change.

**Limit.** The ledger sees only unverified digests. A member that holds another's files and first enrolls them at a model change can
still precede it: by reporting first if the change alters the sample count, or by replacing an older dataset of exactly that size.
No rule over the reports can close this: when two nodes replace different datasets by the same new one, the events are identical whichever
is the copy. A digest of the raw rows, which no model changes, was considered and not built. The ledger could not check that a new digest
belongs to it, so an older node could keep its own and claim any dataset.

Release 0.5.0 closed that for unmodified agents; see [the source digest](copy-enrolled-at-model-change.md).

**Test.** `tests/accounting/test_dataset_priority.py`.

**Cost.** Snapshots store up to four earlier reports per node. Each change of a dataset scans all nodes twice.

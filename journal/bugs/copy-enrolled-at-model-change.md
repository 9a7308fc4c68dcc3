# A copy that was enrolled at a model change displaced the original

**Found by** the review of [the earlier fix](copy-displaces-first-reporter.md), which left it as a known issue.

**Cause.** A model change gives every dataset a new digest. The only evidence that a node had kept its files was an unchanged sample count.
If the change altered the count, the first node to report the new digest won. So did an older node whose own dataset had had that count.

**Fix.** The index also sums a hash of every line or Parquet row, valid or not. No model changes this **source digest**, and neither do the
order of the rows or the division into chunks. A node reports it when its index is complete, and keeps its priority whenever a node of its
member has reported the same one last. For a node that has reported one, the sample count is no longer evidence.
Rows that only a coming model accepts add no sample, but the node reports them, or its source digest would be outdated at the change.

**Rejected.**

- Any rule over the old reports alone. Two nodes that replace different datasets by the same one give identical events.
- Counting both nodes when in doubt. The repeat detector then discounts both for their shared rows.
- Making the source digest a part of `dataset_digest`. A known copy that had not yet updated its model then displaced an original that had.
- The files' sizes and times, which cost nothing. A nightly copy changes them without a new report, and padding reproduces a size.

**Limits.** Digests are unverified. A modified agent of an older node can keep its own source digest and report another member's rows.
An index of plain text that a release before 0.5.0 began has no source digest until it is rebuilt, which the first model change does, so
the earlier rule decides that one change.

**Tests.** `tests/accounting/test_dataset_priority.py` and `tests/data/test_source_digest.py`. `tests/known_issues/test_accounting.py` shows the first limit.

**Cost.** One more SHA-256 per line while indexing, which is 8% of the time to index CLINC150's short rows. Snapshots store 64 more characters per node.

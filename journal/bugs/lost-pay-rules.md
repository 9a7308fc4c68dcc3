# Pay rules that a restore had lost could not be adopted again

**Found by** the independent operator tester (a model). After a restore on the first day of a month, the repeated `pay adopt` applied a month late, and that month's revenue was unallocated.

**Cause.** The replicas ended the backup's month by the clock before the operator could act, and rules can be scheduled only for the next month.

**Fix.** The clock ends no month until the treasurer has reconciled. Training waits as long, so that costs nothing.

**Test.** `test_clock_ends_no_month_before_the_reconciliation` in `tests/ledger/test_reconciliation.py`.

# The preview ignored the unlabelled rows that a rule would omit

**Found by** the second independent tester of clients (a model): the preview reported 25% of the samples as omitted, and the rule omitted all.

**Cause.** Verification omits those rows only if the entry's own count shows that the agent did. The preview shared that condition, although its entries had other rules.

**Fix.** A draft always omits them.

**Test.** `test_verification_reads_the_rows_that_the_agent_used`.

**Cost.** None.

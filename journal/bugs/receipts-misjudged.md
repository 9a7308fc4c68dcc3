# A genuine receipt failed, and an altered one passed

**Found by** the independent money tester (a model). After a restore, `proof show` failed on the receipt of a member that had been paid more than the recomputed amount.
It also noticed that `proof verify --receipt` ignored what a receipt states, and that `proof show` refused the auditor's evidence files.

**Cause.** A receipt states the payment, and the leaf has the settled amount. The check excused only a lower payment, and only `proof show` ran it.

**Fix.** Both commands run one check. After a restore, any difference is a warning that states both amounts, because no signature covers it. A receipt of a month that is not settled fails.
For an auditor's evidence, `proof show` orders the two checkpoints by their signed counters, so that nobody can frame the service by exchanging them.

**Rejected.** A second amount in the receipt would be as unsigned as the first, and stored receipts lack it.

**Tests.** `test_receipt_can_differ_from_the_settlement_only_after_a_restore`, `test_verification_compares_what_a_receipt_states` and `test_auditors_evidence_shows_only_what_the_signatures_prove`.

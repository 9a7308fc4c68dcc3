# A wrong payment file can lower a payout after a restore (open)

**Found by** the independent reviewer of the later fixes (a model). The month that was open at the backup was settled after the
reconciliation. A wrong payment with `--accept-differences` then lowered another member's requested payout to 0.

**Cause.** That month may have lost steps and a settlement, and the ledger cannot tell a wrong payment from a forgotten one.

**Failed attempt.** Refusing differences once a month had an ordinary settlement also refused true payments that the treasurer had
forgotten, so the transfers would have exceeded the revenue. Release 0.3.0 accepts both, and that is the smaller fault.

**Test.** `tests/known_issues/test_restores.py`, as an expected failure.

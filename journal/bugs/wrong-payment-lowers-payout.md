# A wrong payment file lowered a payout after a restore

**Found by** the independent reviewer of the later fixes (a model). The month that was open at the backup was settled after the
reconciliation. A wrong payment with `--accept-differences` then lowered another member's requested payout to 0.

**Cause.** Every month that may have lost steps accepted other amounts, although only a lost settlement can have paid them.

**Fix.** Other amounts require that the treasurer states a lost settlement of that month by its revenue, in this or an earlier
reconciliation. A true payment that was forgotten is recorded in that way, and the refusal says so.

**Failed attempt.** Refusing all differences once a month had an ordinary settlement also refused forgotten payments, so the
transfers would have exceeded the revenue.

**Limit.** A wrong file beside a stated lost settlement is the same request on the same ledger as a true one, so no check can separate them.

**Tests.** `tests/ledger/test_reconciliation.py`. `tests/known_issues/test_restores.py` shows the limit.

**Cost.** A forgotten payment of another amount needs `--settled`, which release 0.3.0 did not require.

# Reconciliation changed amounts after a restore

**Found by** the independent backup and money testers (models).

**Symptoms.** A month that was settled after the backup gained steps, and was recorded with other amounts without a message. Concurrent requests recorded payments of 130% of the revenue.
A month that began after the restore accepted a wrong payment, which lowered another member's payout to 0.

**Cause.** Training did not wait for the treasurer. Only payments were compared, so an unpaid settlement had no check. A payment was conditional only on its own key. Any month of a restored ledger accepted differences.

**Fix.** Training waits for the reconciliation. A recomputed settlement needs payments that cover its revenue, or explicit acceptance. Differences are possible only for a settlement that a reconciliation
recomputed, of a month that the backup had not ended. A month's payments are conditional on one key.

**Failed attempt.** The first fix recognized those months by step numbers, which stay equal throughout a pause, and let a model change add its steps. The independent reviewer (a model) showed both.
The ledger now records the months, and a model change waits for the reconciliation.

**Test.** `tests/ledger/test_reconciliation.py` and `tests/e2e/test_restore.py`.

**Cost.** Training stays paused until the treasurer acts, and a restored ledger serializes each month's payments.

# Revenues were read with the wrong decimals

**Found by** the independent money tester (a model).

**Symptoms.** The revenue `1,250000` settled as 1.25. In ALL and 17 other currencies, a cent was a whole unit, unlike in ISO 4217.

**Cause.** Surplus zeros were refused only if there were exactly three decimals. The table of minor units followed Babel, which describes everyday usage.

**Fix.** Surplus decimals are refused, except for `1200.00` in a currency without decimals and the documented `1.2340`. New ledgers record the standard's count, and existing ones keep theirs.

**Failed attempt.** Changing only the table made such a genesis record invalid, because its replay allowed no other count than the earlier one.

**Test.** `tests/accounting/test_money.py` and `test_currencies.py`.

**Cost.** Release 0.3.0 cannot replay a new ledger in those currencies.

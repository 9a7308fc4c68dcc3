# A discount that costs nothing was listed as a limit on earnings

**Found by** the dashboard's tester and the independent first user (models).

**Cause.** A standing had only the whole discount, although the part for norms lowers no pay of a protected member or with task heads.

**Fix.** A standing has `norm_discount`. The explanation lists only the rest where that part is free, and `pay standings` names it.

**Test.** `test_discount_is_a_cause_only_if_it_lowers_the_pay`.

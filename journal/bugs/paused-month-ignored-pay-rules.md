# A paused month ignored the pay rules in force

**Found by** the independent money tester (a model).

**Symptom.** Recorded lengths had no effect until the next step, which then moved 17% of the revenue.

**Cause.** The settlement took the rules that the month's last step had pinned.

**Fix.** From rule version 4 on, all pay rules follow the calendar. The control state keeps each replaced set of rules as a patch of its successor, so a month can be settled in any order.

**Test.** `test_pay_rules_follow_the_calendar_in_paused_months_and_in_any_order_of_settlement` and `test_audit_detects_a_settlement_with_other_terms`.

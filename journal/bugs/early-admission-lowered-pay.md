# A member that was admitted earlier earned a third of an identical one's pay

**Found by** the independent money tester (a model).

**Symptom.** Two members supplied the same 2,048 samples, and received 795.52 and 2,301.12 USD, in the following paused month too.

**Cause.** A member's value was divided by its own enrollment, which included the steps before it had a node.

**Fix.** [Version 4](../settlement-rule-4.md) divides by the cooperative's steps.

**Test.** `test_admission_date_changes_no_pay_in_any_later_month`.

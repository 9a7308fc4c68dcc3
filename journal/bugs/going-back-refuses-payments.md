# After going back to an earlier release, a paid month was due again

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** A month ended under release 0.4.0, and was settled and paid under 0.5.0. After going back, 0.4.0 refused to record those payments, and listed the whole revenue as due.

**Cause.** The later release settled the month with its own version of the rule. The earlier one accepts other amounts only for a month that may have lost steps, and it cannot be changed.

**Fix.** Ending a month now stores the version of the rule. A month without one was ended by an earlier release, and is settled with the rule of the release that committed its last step. The month that is open at the upgrade gets the new rule, because a restore may have lost its steps.

**What failed.** The format of the month's last record alone is not enough: a cooperative that has converged commits no further step, and would have kept the old rule for every later month. A field in `Month` would have changed the signed checkpoints, so the version has a key of its own.

**Cost.** A month that ended before the upgrade and is still unsettled keeps the faults of its release's rule. An adjustment can correct it.

**Test.** `assert_ended_month_keeps_its_rule` in `tests/e2e/test_upgrade.py` runs for every release, and compares the amounts with those that release 0.5.0 previewed.

# Lengths and tasks could not be recorded for 400 members

**Found by** the independent testers of scale and of data size (models).

**Symptom.** After about 330 members, `guildhall pay adopt` failed with `PayRulesScheduled has 16805 bytes; the limit is 16384`. A cooperative whose file had larger tables could change no pay rule at all.

**Cause.** One event held both whole tables, and the limit on an event was derived from a profile edit.

**Fix.** The event is now a patch, which the control state merges into the latest rules. The API still takes the whole rules and computes the patch, so earlier clients keep working.
The client divides a change of more than 64 members among several requests. `guildhall member limit` records one member's size, length and task.

**Rejected.** Several events per request do not fit its write guard, and a larger event would break the bound on the pending events of one message.

**Tests.** `tests/accounting/test_pay_rule_patches.py` with 6,000 members and the longest names, and `test_lengths_and_tasks_of_hundreds_of_members_are_recorded` in `tests/api/test_commands.py`.

**Cost.** A change of more than 64 members is not atomic. After an error, repeating the command completes it.

# A full list of adjustments refused a revocation

**Found by** the independent core tester (a model). After about 390 decisions with long reasons, an exclusion could not be revoked, and was settled.

**Cause.** Revocations counted toward the same size limit as other decisions.

**Fix.** Each decision in force reserves the space of its revocation.

**Test.** `test_full_log_has_room_to_revoke_every_decision` in `tests/ledger/test_adjustments.py`.

**Cost.** A month holds about 270 decisions in force with the longest reasons, and about 500 with short ones.

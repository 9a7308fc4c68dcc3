# Snapshots repeat a member's state outside its budget

**Found by** a model that read the journal for known limits.

**Symptom.** A member at all its limits adds 9 MB of snapshots per day for each step per second.

**Cause.** Every segment's snapshot has the whole control state, so that it can be read and repaired alone.

**Why it stays.** We built none of these options:

| Option | Assessment |
| --- | --- |
| Charge the repetitions to the budget | They continue without any request, so there is nothing to refuse. |
| Keep every 16th snapshot | At 400 members, the replay for one read of an old state would take up to 2.3 s, extrapolated from 64 steps. |
| Share the control state between snapshots | A new stored format, in which one damaged file affects many segments. |

**Test.** `test_record_budget_covers_the_growth_of_snapshots` in `tests/known_issues/test_service.py`.

# Protected members with a long profile interval never trained

**Found by** an independent reviewer of the step fixes (a model).

**Symptom.** Nine protected members with a profile interval of 32 were skipped as `small_group` in every visit.

**Cause.** The leader compared the spread and the aligned schedule in steps 0 to 15 only. None of these members was due
in those steps, so alignment seemed to gain nothing. The check of periods had the same limit, and let a period split an aligned group.

**Fix.** The comparison covers a visit of every member in both schedules. The check of periods includes each member's aligned step.
Both use the plan's offsets, which keep a visit within its block of 256 steps.

**Test.** The two tests with `long_profile_interval` in their names in `tests/orchestrator/test_minimum_group.py`.

**Cost.** Every 16 steps, the leader makes one group check per distinct set of due members. We did not measure the time.

**What remains.** Above an interval of 256 steps, members whose indexes are in different blocks of 256 are never due together. Moving a visit out of its block would let a member gain visits
by causing changes of the alignment, or let the longest interval delay every change. `tests/known_issues/test_minimum_group.py` shows the split.

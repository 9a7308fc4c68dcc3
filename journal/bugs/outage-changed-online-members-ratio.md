# An outage changed the ratio of two online members' pay

**Found by** an independent tester of version 4 of the settlement rule (a model), before its release.

**Symptom.** One of three members was absent for half of a month. Of the other two, the one without a rule earned 59% per sample of the one with a profile interval of 4.

**Cause.** The limit on training alone compares a member with the others' attendance, and each had as many votes as due visits. The member with the interval had too few to count, so only the other one seemed alone.

**Fix.** Each member has one vote for each step in which it has data. The lower bound of the factor had also followed the member's own steps, and now follows the cooperative's.

**Test.** `test_outage_changes_no_ratio_between_the_members_that_stay_online`.

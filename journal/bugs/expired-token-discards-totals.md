# An expired token could discard a profile's totals

**Found by** an independent review of the code (by a model).

**Symptom.** An expired member token could replace all rules with `deny_all`. The next step then discarded the totals, so a
`max_total_skill_gain` rule that the member added again allowed its whole limit a second time.

**Cause.** Every edit that added `deny_all` counted as stricter, whatever it removed.

**Fix.** An edit by an expired token must keep each rule that has a total. It can still add `deny_all` beside them.

**Test.** `test_expired_member_token_cannot_discard_a_total`. **Cost.** Such a replacement gets 401, which says to keep the rules.

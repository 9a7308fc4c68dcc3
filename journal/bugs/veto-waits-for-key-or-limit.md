# A key problem or a full profile delayed a veto

**Found by** the independent testers of clients, of user reports, of recorded histories and of the manual (models).

**Symptom.** An edit to `deny_all` failed with a rotated or UTF-16 signing key, and with 32 rules. Without any key it succeeded, but silently dropped the edit's other new rules, which then trained once `deny_all` was removed.
One rule on an unknown skill also kept the `exclude_task` beside it out of force. A rule on an outdated skill blocked every addition.

**Cause.** The Python client alone had a fallback, for one exception type and one rule. `deny_all` counted toward the limit, and each edit validated the rules that it only kept.

**Fix.** The service computes the fallback, in `add_keyless_rules`, for an edit with `adds_only`. The client and the dashboard send that after any refusal or failure to sign, and name the changes that were not made.
A profile has room for `deny_all` beside 32 rules, and an edit that relaxes nothing validates only its new rules.

**Rejected.** Merging every unsigned edit by default would store a partial edit for programs that sign only after a 403, and a refused edit must change nothing.
An edit whose own tasks or number of rules are invalid saves only its `deny_all`, because the service cannot know which of the other rules were meant.

**What failed.** The first version tried the additions in order. The property test found a full profile that refused an exclusion, although a later rule of the same edit freed room. Rules that a stricter one implies are now removed when room is needed.

**Cost.** A refused edit takes one more request. A profile of 33 rules needs format version 6.

**Tests.** `tests/member/test_partial_edits.py` draws profiles, edits, ten kinds of key file, expired tokens and exhausted budgets. `test_new_rule_is_saved_before_the_page_asks_for_a_key` covers the dashboard.

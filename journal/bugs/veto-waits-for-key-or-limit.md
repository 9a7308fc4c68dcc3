# A key problem or a full profile delayed a veto

**Found by** the independent testers of clients, of user reports, of recorded histories and of the manual (models).

**Symptom.** An edit to `deny_all` failed with a rotated or UTF-16 signing key, and with 32 rules. Without any key it succeeded, but silently dropped the edit's other new rules, which then trained once `deny_all` was removed.
One rule on an unknown skill also kept the `exclude_task` beside it out of force. A rule on an outdated skill blocked every addition.

**Cause.** The Python client alone had a fallback, for one exception type and one rule. `deny_all` counted toward the limit, and each edit validated the rules that it only kept.

**Fix.** The service computes the fallback, in `add_keyless_rules`, for an edit with `adds_only`. The client and the dashboard send that after any refusal or failure to sign, and name the changes that were not made.
A profile has room for `deny_all` beside 32 rules, and an edit that relaxes nothing validates only its new rules.

**Rejected.** Merging every unsigned edit by default would store a partial edit for programs that sign only after a 403, and a refused edit must change nothing.

**What failed.** The first version tried the additions in order. The property test found a full profile that refused an exclusion, although a later rule of the same edit freed room. Rules that a stricter one implies are now removed when room is needed.
That version also discarded all new skill rules if the edit as a whole was invalid, and all but `deny_all` if it still was, because no rule seemed to have precedence. The independent tester of this fix (a model) showed that a fifth total rule, or one misspelled name, then kept an unrelated veto out of force.
Each rule is now validated alone, in the edit's order. A subset cannot be weaker than none: each rule can only reject more updates, the current rules stay, and a new projection, which changes an update, is never added this way.
The price is that a rule which was saved beside a mistake needs the signing key to be removed, as after a valid edit.

**Cost.** A refused edit takes one more request. A profile of 33 rules needs format version 6.

**Tests.** `tests/member/test_partial_edits.py` draws profiles, edits, ten kinds of key file, expired tokens and exhausted budgets. It requires that each omitted rule is a new projection, or invalid beside the stored ones. `test_new_rule_is_saved_before_the_page_asks_for_a_key` covers the dashboard.

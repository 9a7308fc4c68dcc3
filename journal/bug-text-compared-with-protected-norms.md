# Honest unlabelled text was discounted beside protected members

**Found by** the fourth independent tester of the core (a model), on a running cluster.

**Symptom.** Two members with unlabelled text were discounted by 14 to 37% for their norms while the other nine were protected. When those nine had `operator` instead, the two had no discount.

**Cause.** Norms are compared within two kinds of update, with and without a trunk part. Protected updates have none, so unlabelled text was compared with the smaller norms of protected labelled rows.

**Fix.** In records of format 4, an unprotected update without a trunk part is compared only with the other unprotected ones. Earlier records replay as before.

**Tests.** `test_unlabelled_text_is_not_compared_with_protected_updates` and `test_inflated_unlabelled_text_is_discounted_beside_protected_updates`.

**Cost.** One more median per step. The only unprotected member of that kind has no norm discount, as in a cooperative without protected members.

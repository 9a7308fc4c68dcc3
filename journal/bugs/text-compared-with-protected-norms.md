# Honest unlabelled text was discounted beside protected members

**Found by** the fourth independent tester of the core (a model), on a running cluster.

**Symptom.** Two members with unlabelled text were discounted by 14 to 37% for their norms while the other nine were protected. When those nine had `operator` instead, the two had no discount.

**Cause.** Norms are compared within two kinds of update, with and without a trunk part. Protected updates have none, so unlabelled text was compared with the smaller norms of protected labelled rows.

**Fix.** In records of format 4, protected and unprotected updates without a trunk part are separate kinds. Earlier records replay as before.
The first version separated only the unprotected ones. The independent checker of the documents (a model) showed that large unlabelled norms then still hid an inflated protected update.

**Tests.** `test_unlabelled_text_is_not_compared_with_protected_updates` and the two tests of inflated updates that follow it.

**Cost.** One more median per step. The only member of a kind has no norm discount.

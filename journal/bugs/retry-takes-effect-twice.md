# The retry of a completed write took effect again

**Found by** the independent tester of recorded histories (a model).

**Symptom.** After a lost response, the retry started a second trial, or sent a second `webhook.set` event with another ID.

**Cause.** The handler runs again for a request whose ticket is already stored, and each handler had to recognize its own effect from the state. A completed trial and a delivered event leave none.

**Fix.** The write guard says whether an earlier attempt of the request has stored its ticket, which happens in the same transaction as the effect. The handlers then only report the state.
The test over all ordered writes showed that the pay rules and a sample limit also appended their event twice, so they use the same flag. An enrollment still issues a certificate for each attempt, because only the response contains it.

**Test.** `test_retry_of_a_completed_write_changes_only_its_ticket`.

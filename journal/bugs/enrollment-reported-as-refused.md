# The client reported 401 for enrollments that took effect

**Found by** the independent tester of scale (a model).

**Symptom.** When 400 members enrolled a node within 2 s, 39 of 1,200 got `AuthenticationError`, although the ledger had enrolled the node. Nobody held its certificate.

**Cause.** The client left a busy server for one that answered its health check sooner, which is safe only for a repeatable request. The first attempt consumed the token, and the second one's refusal was reported as final.

**Fix.** An enrollment is never left for a stall. If an attempt has an unknown outcome for another reason, a later refusal is reported as `UnavailableError`.

**What remains.** An enrollment whose response is really lost still needs a new token. Repeating it would require the ledger to remember consumed tokens with their requests.

**Tests.** `test_enrollment_is_not_repeated_because_its_server_stalls` and `test_enrollment_is_reported_as_refused_only_if_no_attempt_can_have_taken_effect`.

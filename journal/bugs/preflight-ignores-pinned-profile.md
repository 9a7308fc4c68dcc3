# The preflight passed for a node that refused every visit

**Found by** the independent tester of clients (a model).

**Symptom.** After a member replaced its recovery key without pinning the new one, every check was `ok` while all visits were `profile_refused`.

**Cause.** The preflight never compared the node's pinned or stored profile with the member's current one.

**Fix.** A worker's answer to a preflight has the claim that the next visit would carry, and the new check `profile` runs the agent's own `accept_claim` on it.

**Test.** `tests/member/test_profile_check.py`.

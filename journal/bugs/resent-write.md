# A write that a proxy resent took effect twice

**Found by** the third independent tester of clients (a model).

**Symptom.** A load balancer lost the response to an admission. The member left, the load balancer resent the request, and the member was enrolled again.

**Cause.** The client took 412 on its first attempt as proof that the write had no effect, and repeated it with a new ticket. It cannot know how often an attempt was delivered.

**Fix.** A subject's stored ticket also lists the 16 requests before it. A first attempt gets 412 only if that list shows that its ticket never wrote, and 409 otherwise.

**Rejected.** Never taking a new ticket would fail ordinary concurrent writes.

**Test.** `test_first_attempt_gets_412_only_if_no_copy_of_it_took_effect`.

**Cost.** Up to 500 bytes per subject in etcd. A write that more than 16 others overtake gets 409.

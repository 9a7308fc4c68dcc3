# Profile version 0 was not found after an edit

**Found by** the independent core tester (a model).

**Symptom.** A member was admitted and edited its profile during a pause. A read of version 0 then got 404, which said that the member did not exist.

**Cause.** The API server asked the replicas, which know only committed admissions.

**Fix.** Version 0 is the same empty profile for every member, so the API server answers by itself.

**Test.** `test_first_profile_of_a_member_whose_admission_is_pending`. **Cost.** None.

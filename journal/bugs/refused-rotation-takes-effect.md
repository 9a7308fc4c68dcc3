# A refused `key rotate` took effect with the next signature

**Found by** an independent tester of clients (a model).

**Symptom.** After a rotation had failed with 409, an ordinary relaxation on that machine replaced the signing key, and the other holders were locked out.

**Cause.** The new key's file is written before the request and stayed after the refusal. A signature uses the latest file, and carries its certificate.

**Fix.** A definite refusal removes the file. If the outcome is unknown, the file stays, and the error names it.

**Test.** `tests/member/test_key_rotation.py`.

# A failed enrollment deleted the keys that it had registered

**Found by** the independent tester of clients (a model).

**Symptom.** With the key directory inside the output directory, a first enrollment that failed removed both keys. The member could then never relax a rule.

**Cause.** A failure empties the output directory, but the ledger keeps the registration.

**Fix.** Key files and the key directory are never removed, and do not count as content when the enrollment is repeated.
Refusing such a directory was rejected, because enrolling into the service user's home directory worked before.

**Test.** `test_failed_enrollment_keeps_the_keys_that_it_has_registered`.

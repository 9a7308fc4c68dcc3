# A first enrollment registered the keys of another cooperative

**Found by** an independent tester of clients (a model).

**Symptom.** Keys from a pilot cooperative with the same name were registered without a word, although their recovery key had been discarded.

**Cause.** Key files identify a cooperative only by its name, and the enrollment reused any that matched.

**Fix.** A first enrollment always creates new keys. Only `key create`, which says so, registers existing ones.

**Test.** `test_first_enrollment_registers_no_key_of_an_earlier_cooperative_with_the_same_name`.

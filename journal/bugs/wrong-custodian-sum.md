# A wrong sum from the custodian stopped all training

**Found by** the independent document reviewer (a model); the manual stated it as a limit.

**Symptom.** If the custodian released a wrong sum of the right size, no step committed until the operator removed the custodian from the workers' configuration.

**Cause.** Workers checked only the sum's size. The replicas then refused a model that differed from its fingerprints, and the step was repeated with the same custodian.

**Fix.** The worker that requests the sum compares its fingerprint with those that the custodian stated for the accepted masks. Both are exact integers.
A difference counts as a failed request: the step skips the protected members as `no_custodian`, and that process is not used until its backoff ends.
Like the replicas' check, this detects faults. It does not constrain a custodian that forges a sum with the right fingerprint.

**Test.** `tests/testing/simulator/test_wrong_custodian_sum.py`.

**Cost.** On the path of a step with protected members, one worker makes one more pass over the sum. A message between workers has one more field.

# A damaged model just before the latest one prevented any restore

**Found by** the independent backup tester (a model).

**Symptom.** With one flipped bit in the weights before the latest version, `ledger restore` failed, although the manual promised a warning.

**Cause.** The optimizer's second moment is stored every eighth version, and workers rebuild it from the weights since then. The restore
therefore required up to seven older models.

**Fix.** The restore requires only the latest weights and the latest checkpoint. Workers leave the steps to and from a lost version out of the
running average. They all lack the same versions, so they reach the same state. The API still serves only exact optimizer states, and answers
410 for these few versions. Restoring an earlier head instead would have lost committed credits.

**Test.** `test_training_resumes_without_a_damaged_model_since_the_last_checkpoint`.

**Cost.** After such a restore, the second moment lacks up to seven steps, and members cannot verify the steps before the next checkpoint.

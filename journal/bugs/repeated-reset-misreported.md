# A repeated model change denied the reset that it had made

**Found by** the fourth independent tester of the operator's tools (a model).

**Symptom.** `model change --reset-weights` was interrupted while it restarted the workers, which then trained. The repeated command said that the trained weights remained.

**Cause.** The message assumed that the operator had asked for a reset without another model.

**Fix.** The message names the version since which the weights were trained, and explains the repeated command. The exit status stays 1:
the ledger and the hosts look the same when an operator asks for a second reset weeks later, and that request must not appear to succeed.

**Test.** `tests/cli/test_model_change.py`.

**Cost.** None.

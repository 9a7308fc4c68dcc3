# New held-out samples let one member train alone

**Found by** the independent tester of recorded histories (a model), on a running cluster.

**Symptom.** The operator replaced the held-out set during a pause on convergence. One of six members then resumed training, the other five went offline, and it was paid for 212 steps alone.

**Cause.** New held-out samples reset the progress, including the version from which every step needs a majority. Only the operator's resumption may clear that version.

**Fix.** The reset keeps that version, or sets it if training had converged. Records before format 4 replay as before.
The first version waited for a measurement on the new samples, so the member still trained alone for up to 15 steps.

**Test.** `test_new_held_out_samples_keep_the_majority_of_a_members_resumption`.

**Cost.** Such a resumption stops while half of the members are offline, like any other that a member causes.

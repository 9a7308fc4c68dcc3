# An honest probe failed after `sequence_length` changed

**Found by** the independent testers of clients and of the core (models).

**Symptom.** After `sequence_length` was raised, `skill verify` rejected a member's own probe. After a change to a shorter length was reverted, the member's nodes refused every visit, although it had confirmed.

**Cause.** A model change keeps a probe's samples as they were divided, whereas both checks expect the division of the current length. A node also accepts only one probe of a skill for each model.

**Fix.** `skill verify` also tries the lengths of the earlier models, and says which one matched. A change back to an earlier model carries only the probes that equal those of that time, so the others are registered again from their files.

**Rejected.** Letting a later signature replace a probe would weaken the node's check, since a signer takes the digests from the service. Outdating every divided probe would withhold members at each change of the length.

**Tests.** `test_probe_verifies_after_the_sequence_length_was_raised` and `tests/cluster/test_reverted_model.py`.

# Long samples lowered a member's pay

**Found by** the developers' runs with several task kinds (models). It was a known issue of release 0.5.0.

**Symptom.** With default settings, an archive with the others' amount of text in samples of eight times the length earned 30% as much. With a pretrained encoder, such a member could also be skipped as slow.

**Cause.** Its size and its timeout counted samples until the operator had recorded a length.

**Fix.** Each node reports its mean length, which raises both. [The design entry](../reported-lengths.md) has the rejected options, the results and the cost.

**Tests.** `tests/accounting/test_reported_lengths.py`, `tests/agent/test_sample_reports.py`, and `test_member_with_long_samples_is_slow_only_without_a_known_length` in `tests/orchestrator/test_stalled_training.py`.

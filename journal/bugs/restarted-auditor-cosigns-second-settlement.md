# A restarted auditor cosigned a second settlement of one month

**Found by** the independent money tester (a model). It stopped the auditor, rolled every disk back, settled the month with another revenue, and started the auditor again. One key then had cosigned two amounts for one member.

**Cause.** The auditor stored only its last checkpoint. Settlements, payouts and pending events are outside the hash chain, and were compared only with a report in memory.

**Fix.** `state.json` also holds that report, which is written before any cosignature. After an announced restore, the auditor now names the settlements that were lost or replaced.

**Rejected.** Digests would be smaller, but a new field with a default would change them, and the auditor would accuse an honest service after an upgrade. Storing the salt seed would let it recompute the earlier root, which covers no payout.

**What remains.** A directory of 0.5.0 has no report, so the first start after the upgrade compares only the checkpoint.

**Test.** `test_restarted_auditor_refuses_to_cosign_a_replaced_fact`.

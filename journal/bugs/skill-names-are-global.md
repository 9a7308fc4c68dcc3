# One member's skill name blocked and informed the others

**Found by** the independent tester who followed the manual (a model).

**Symptom.** The second clinic that registered `patient-risk` was told that it exists, which disclosed another member's skill. Its whole profile was then refused, with the `exclude_task` rule in it.

**Cause.** The ledger had one table of skills by name, although only a skill's owner may use it.

**Fix.** A name that another member has is stored as `NAME@OWNER`, which no rule can spell. `ControlState.get_skill_key` maps a member's name to its key, and the schedule and the scorers work on resolved rules.
Profiles, signatures, totals and nodes keep the member's own name, and stored ledgers keep their keys.

**Rejected.** A clearer message would still disclose the name, and would let one member take the names of all tasks. Giving every skill its owner's prefix would change the state that earlier snapshots hold.

**What remains.** The operator, which sees all skills, cannot register a name that a member has. The benchmark's float64 recomputation still expects distinct names, as all workloads have.

**Tests.** `tests/integration/test_skill_names.py` verifies entries of members with one name and different probes. `test_members_with_one_skill_name_keep_their_own_probes` covers a model change.

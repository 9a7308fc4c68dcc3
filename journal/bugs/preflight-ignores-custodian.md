# The preflight did not check `custodian_key`

**Found by** the independent tester of protected contributions (a model), by reading the code.

**Symptom.** A protected node with a wrong key, or in a cooperative without a custodian, passed its preflight and never earned anything.

**Cause.** A node saw the custodian's signed session key only in a visit.

**Fix.** A worker's answer to a preflight lists the session keys, and the new `custodian` check verifies them with the pinned key.

**Tests.** `tests/member/test_custodian_check.py` and `tests/worker/test_agent_routes.py`.

**Cost.** One optional field in `Route`. With an older worker, the check is skipped.

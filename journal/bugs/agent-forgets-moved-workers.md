# An agent never reconnected after the workers had moved

**Found by** the independent tester of upgrades (a model).

**Symptom.** A running agent followed the move. After a restart it dialed only the addresses from its enrollment.

**Cause.** Learned workers were kept only for one session, so a new dataset size or certificate lost them too. Renewal never used them.

**Fix.** The agent stores them in `data_directory`, and sessions and renewals share that list. For an agent that was stopped during the
whole move, `node update-model` replaces `workers`.

**Tests.** `tests/agent/test_reconnection.py` and `tests/member/test_model_update.py`.

**Cost.** One small file per node, written when a route names an unknown worker.

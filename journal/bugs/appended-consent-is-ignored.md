# A consent setting at the end of `agent.toml` was accepted and ignored

**Found by** the independent tester of the clients (a model).

**Symptom.** A member appended `disclosure = "protected"` to withdraw its consent. The agent loaded the file again, the preflight passed, and the node kept sending unprotected updates.

**Cause.** TOML assigns an appended line to the last table. For a member with keys that is `[profile.probes]`, which accepted any string, so the line became the probe of a skill called "disclosure".

**Fix.** `AgentConfig` refuses a key in that table unless a pinned rule names it as a skill, and says where settings belong. A node with a refused file sends nothing. The other tables that can end the file already refused such lines.

**Test.** `test_appended_setting_is_refused` appends five settings to eight forms of the file.

# Under a supervisor, `host restart` and `host down` succeeded and did nothing

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** With the recommended systemd unit, both commands exited with 0. The old certificate stayed in use, and the service kept answering after "Stopped."

**Cause.** Only `host up` writes pid files, and a missing one counted as a stopped process.

**Fix.** Both commands look for a process that runs one of the host's configuration files without a pid file, and fail with its name. They do not signal it, because its supervisor would start it again. The manual gives the supervisor's form of the procedures.

**Test.** `test_host_commands_name_a_process_of_another_supervisor`.

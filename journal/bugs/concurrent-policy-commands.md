# Concurrent policy commands overwrote each other's keys

**Found by** an independent review of the code (by a model).

**Symptom.** Two overlapping `training policy`, `training retention` or `pay adopt` commands both succeeded, and the second undid the first.

**Cause.** Each command reads the whole policy and writes it back. Its ticket is taken after that read, so it only orders the writes.

**Fix.** The reads return a digest of each policy, and the commands send it as `base_version`. A write that would change a policy with
another digest gets 409. A retry finds its own value and succeeds. A write without the parameter replaces the policy as before.

**Rejected.** Repeating the command automatically could undo a decision that answered its own first attempt.

**Test.** `test_concurrent_commands_keep_each_others_keys`. **Cost.** The operator repeats the refused command.

# `deploy generate --new-authorities` was ignored without `--previous`

**Found by** a model that read the command.

**Symptom.** An operator who replaced leaked keys and omitted `--previous` got a new, empty cooperative and exit code 0.

**Cause and fix.** Only the branch for `--previous` read the option. The command now refuses the combination before it writes anything.

**Test.** `test_new_authorities_without_previous_is_refused` in `tests/cluster/test_generation.py`.

**Cost.** None.

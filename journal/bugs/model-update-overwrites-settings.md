# `node update-model` overwrote a node's own settings

**Found by** the independent tester of upgrades (a model).

**Symptom.** After the operator added a task, the command replaced the node's tokenizer directory with the operator's path, which stopped the
agent. It also dropped comments, replaced a symbolic link, and changed the file's owner.

**Cause.** It wrote a new file with the cooperative's whole model.

**Fix.** It keeps the local directory if that gives the cooperative's model digest. It edits only the values that differ, writes through a link, and keeps
the owner. It prints the default task and a changed tokenizer.

**Test.** `tests/member/test_model_update.py`.

**Cost.** With a local tokenizer directory, the command builds the model once.

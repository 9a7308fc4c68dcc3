# Adding a worker stopped training

**Found by** the independent upgrade tester (a model).

**Symptom.** After the orchestrator's host had been updated with an added worker, no step committed until every other worker host was
updated too. There was no pause reason.

**Cause.** A worker raised `KeyError` for a peer outside its topology, in a task that nobody observed, so the step waited forever. Separately,
adding a process to one host renamed the processes of later hosts, and during the update one name denoted two processes.

**Fix.** An unknown peer is a failed link, and the leader already trains without one end of such a link. `deploy generate --previous` keeps
each process's name on its host, and gives new processes unused names.

**Tests.** `tests/dataplane/test_peers.py` and `tests/cluster/test_generation.py`.

**Cost.** One aborted step. A process that moves to another address gets a new name.

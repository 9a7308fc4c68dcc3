# Two agents with one identity kept each other from training

**Found by** a trial of ordinary mistakes (by a model): a second machine ran a copy of a node's directory on its own files.

**Cause.** The latest connection always replaced the previous one, and each replacement reported other data. The ledger's record then rarely matched the connected agent, so the member was absent.

**Fix.** A worker keeps the session of an agent that has the recorded samples and answers pings, and tells the other agent why. If a ping stays unanswered for 2 s, the newcomer replaces it.
A connection with the same data still replaces the previous one at once, because that is how an agent returns after a cut link, unless the node was contested in the last 10 s.
The leader records new data only when no worker has an agent with the recorded samples. Without that, the copy would connect to a worker outside the member's route, and change the record from there.

**Rejected.** A long back-off in the replaced agent alternates the datasets, and leaves the member absent after the copy stops.

**Cost.** If a machine dies and its node returns elsewhere with other data, a worker that the new agent does not contact delays the change until the old connection's 40 s timeout.

**Tests.** `tests/worker/test_duplicates.py`, `tests/orchestrator/test_data_changes.py` and `tests/integration/test_duplicate_node.py`.

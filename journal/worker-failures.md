# Failures of scorers and of a worker's resources

Each fault below was reproduced in 0.2.0, and each has a test in `tests/scoring`, `tests/transport/test_listener.py` or
`tests/dataplane/test_descriptors.py`.

## A scorer's result died with it

A probe's evaluation and a step's baseline stayed in the segment of the scorer that computed them. If that scorer exited, or was
replaced after a pause, another process could no longer map the segment. The filter took the error for a failure of the rule, and
recorded a passing update as `rule_error`.

| Option | Result |
| --- | --- |
| Only let the error through the filter | Kept, but by itself every such crash would abort the epoch. |
| Copy every shared result to the worker | Rejected. The parts of a draw are read once, by the worker that requested them. |
| **Map each result on arrival, and copy the two that other processes read** | Built. A job whose scorer exited before the mapping is repeated. |

A `MemoryError` was recorded as `rule_error` too. The scorer now exits, and the job is repeated.

## A replacement scorer inherited a held lock

A fork copies the locks of the computation thread, and the parameters that a forward pass has swapped in, but not the thread.

| Option | Result |
| --- | --- |
| Create the model's lock anew in the child | Rejected. It covers neither the swapped parameters nor the locks of libraries. |
| Acquire the lock in `os.register_at_fork` | Rejected. The event loop would send no heartbeat until the pass ends. |
| A single-threaded process that forks all scorers | Rejected. Its own replacement has the same problem. |
| **Fork between two computations** | Built. The worker's other threads serve metrics and renewals, and run no code of a scorer. |

## Workers with different credentials

The kernel opens `/proc/PID/fd` only if user, group, capabilities, user namespace and security label allow it. The sharing domain had
only the user, so a worker with another group took jobs that it could not read. The domain now covers all five.

## Connections exhausted the descriptors

`create_server` accepts without limit and offers no access to an unfinished handshake, so the listener has its own accept loop. It
limits handshakes to a quarter of the descriptors, and closes a connection whose descriptor lies in a reserve at the top of the range.
Agents leave a second reserve for services. Refusing the newest handshake was rejected, because idle sockets would then exclude every
client. The scoring queue and the supervisor also retry after `EMFILE`, which had ended the worker.

# An idle worker displaced the one that trained

**Found by** `experiments/maintenance.py`, on four cores that all processes shared.

**Symptom.** After a rolling restart of two workers, commits stopped for 6 s and for 11 s. The leader avoided each worker in turn, at median delays of 19 to 33 ms.

**Cause.** The worker that trained waited for a core, and so used less than half of one, which does not count as busy. It was compared with a worker that had just restarted or
was avoided itself. That one had no members and answered at once. The leader then kept only the worker without agents.

**Fix.** A peer is compared only with peers that use at least a quarter of its CPU time.

**Test.** `test_idle_peer_does_not_displace_one_that_works` in `tests/transport/test_slow_peers.py`.

**Cost.** A slow worker is not avoided while all the others are idle.

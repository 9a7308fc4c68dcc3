# A healthy distant replica never became ready while training was fast

**Found by** the independent ledger tester (a model). With a round trip of 150 ms and at least 18 steps per second, `ledger check-stop` refused, and `deploy apply` waited until training was paused.

**Cause.** A distant replica receives one write per round trip, and copies the skipped models afterward, four per round trip. Readiness and completeness required an instant without any pending copy.

**Fix.** A replica reports the model version up to which no repair is pending. It is ready if that reaches the head at the start of the command's wait, and complete for a configuration if it reaches the head at which it first saw that configuration.
A pass over the missing models is finite, so that version advances at any step rate. With `round_trip_seconds`, a replica also has up to 32 copies and 64 MiB in flight.

**What failed.** At first each poll of `check-stop` compared with a new head, and allowed the replica 3.2 s to reach it. At about 90 steps per second, one of two runs still refused.
We took the copies in flight for the limit, but 19 gave about 50 models per second, and 60 gave about 58, and again one of two runs refused. What limits that rate was not traced.

**What remains.** A replica that misses models faster than it copies them falls ever further behind, and a check that it cannot meet within ten failure timeouts still refuses.

**Rejected.** Merging a lagging replica's waiting writes would change the commit path, and hold every skipped model in the worker's memory.

**Tests.** `tests/ledger/replica/test_completeness.py`.

# A recovery never ended on starved CPUs

**Found by** a developer (a model), when the documented deployment ran on one core.

**Symptom.** The replicas began ever new recovery rounds, and none served.

**Cause.** One answer later than 2 s ended a round, and the next round had to inspect every disk again.

**Fix.** A round sends a failed request again. The first round allows one attempt, and each round with a failed request doubles that number, up to eight, until the replica commits.
All requests are idempotent, and a confirmation proves the same at any later time. A longer timeout was rejected, because it would delay every recovery in which a replica fails.

**Measurement.** Three restarted replicas shared one core with 200 busy processes. Without the fix, they inspected their disks 35 times in 600 s and started no member.
With it, they committed after 301 and 314 s in two runs.

**Test.** `test_recovery_finishes_although_most_answers_of_a_starved_replica_are_late` in `tests/ledger/etcd/test_recovery.py`.

**Cost.** If replicas hang in several consecutive rounds, a later round waits up to 16 s for one instead of 2 s.

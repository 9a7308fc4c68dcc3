# A recovery never ends on starved CPUs

**Found by** a developer (a model), when the documented deployment ran on one core.

**Symptom.** The replicas began ever new recovery rounds, and none served.

**Reproduction.** That deployment's test now passes on one core, in 450 s. Three restarted replicas that shared one core with 10, 30 and 80 busy processes committed
after 10, 17 and 43 s. With 200, they inspected their disks 46 times in 200 s and started no member. Each case ran once.

**Cause.** Probably that one answer later than 2 s ends a round. Unlike the guard's other timeouts, that one does not grow.

**Why it stays.** It needs less than 1% of a core per process. Waiting longer would delay each recovery in which a replica fails, so we did not build that.

**Test.** `tests/known_issues/test_ledger.py` shows that one late answer ends a round.

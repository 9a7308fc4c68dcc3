# The test suite's time on two cores

On two cores the suite took an estimated 75 minutes, and CI allows 90. We sampled each process's CPU time while parts
of the suite ran on two pinned cores of a shared 32-core machine. We did not time the whole suite.

With the change below, the suite's parts sum to 56 minutes on core pairs of a less busy machine.

## Where the time goes

- Tests without a full cluster use one core on average. Cluster tests use 1.6 to 1.7.
- In one fault test, imports were about half of the samples that held the GIL. Importing a service takes 0.5 to 1 s,
  or 2 s with PyTorch. Compiling the default synthetic model costs a worker another 3 s.
- A test cluster at 10 steps/s uses 1.55 cores without API traffic: workers 0.5, replicas 0.3, etcd 0.3, agents 0.2
  and orchestrators 0.2.

## Options

| Option | Result | Conclusion |
| --- | --- | --- |
| Two pytest workers for the directories that mostly use one core | 1,142 tests in 368 s instead of 609 s; one run each | Adopted below six cores |
| Precompiled bytecode, for machines that set `PYTHONDONTWRITEBYTECODE` | Two cluster tests: 130, 128 and 143 s, against 124, 125 and 153 s | No measurable gain |
| That, and a garbage collection threshold of 100,000 during start-up | The same tests: 134, 114 and 129 s | About 6%, within the noise |
| 4 steps/s instead of 10 in the default test cluster | 44 tests in 300 s instead of 311 s; one run each | Rejected: fewer steps would overlap each request |
| etcd with `GOMAXPROCS` of 2 or 4, or of 2 with `GOGC=400` | 0.33 to 0.37 cores, against 0.26 to 0.30 | The existing `GOMAXPROCS=1` is best |

# Reads waited seconds for one faulty etcd member

**Found by** a search (by a model) for the cause of [a fault test's failures](oversubscribed-tests.md), and by the benchmark's `slow` fault.

## A read was never hedged

**Cause.** A read is not hedged while an earlier read is stalled on the other path. If a concurrent read changed the order of the two paths meanwhile, that stalled read was on the same path.
The read then waited 5 s for the member that was cut off, and the API server's other reads queued behind it until their deadline of 2 s. A longer hedge delay, as on a loaded machine, makes that overlap likelier.

**Fix.** A read waits for the stalled one only if the order of the paths has not changed. Transactions also [start fewer handshakes](../slow-processes.md#replicas) with a silent member, each of which the test's proxy had to accept.

**Test.** `test_concurrent_reads_all_leave_a_member_that_is_cut_off`.

**Not proven.** This explains 5 s of failed reads, but the test's lasted 25 s. Two clusters of five replicas on four cores, one with the fix and one without, both answered in 0.2 to 2.5 s at the median, before the partition too. No request failed in either.

## The second candidate never campaigned

**Cause.** A failover sent each candidate the term of its status. That is the term of the last applied entry, which a lost election does not change, so every message after the first was outdated and ignored.
The wait for the new term therefore always lasted its whole timeout. A slow leader makes a loss likely, because its followers' logs differ. Commits and reads then stopped for 6.0 s.

**Fix.** The n-th campaign names the first term plus n, and waits twice as long as the one before. Each member campaigns at most twice.

**Test.** `test_second_candidate_campaigns_in_the_term_that_the_first_one_lost`. In 16 trials with a slow leader, the slowest transaction took 0.27 s instead of 1.14 s.

## Reads during one fault

One run of 8 members with 50 reads/s on four cores, between the two fixes. The benchmark's own client waits 250 ms before it asks a second API server.

| Fault | Read p99, ms |
| --- | --- |
| The etcd leader is paused; killed | 248; 86 |
| A random replica is paused; slow | 157; 61 |
| An API server is paused; slow | 289; 279 |
| The etcd leader is slow | **6,177** |

After the second fix, three faults of the last kind had 107, 182 and 129 ms.

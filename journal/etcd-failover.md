# Quick answers while a replica fails

All figures come from a shared 32-core machine with a load average of 20 to 190, and etcd 3.4.23.

## A failed etcd leader

Every read, edit and commit needs an etcd transaction, so each waited for the election timeout: 0.5 to 1.1 s, against a target of 0.3 s.

| Option | Assessment |
| --- | --- |
| An election timeout of 100 ms | Not built. A vote needs an fsync, so no election would complete on disks slower than that. |
| Reads from a lease or cache | Not built. A paused process would answer stale, and edits would still wait. |
| Guards probe the leader every 30 ms | Not built. It costs CPU time always, in a process that is often busy for longer. |
| **A stalled client probes, and makes a follower campaign** | Chosen. It costs nothing without a stall. `/version` does not touch the disk, so a slow disk is not taken for a failure. |

etcd has no request that starts an election without the leader. The client sends the Raft message of a leadership transfer to the
follower's peer port. The message names the term, so concurrent clients start one election.

The slowest transaction of four clients in each of 12 trials (6 in the second row), in ms:

| Version | Leader killed | Leader paused | What it showed |
| --- | --- | --- | --- |
| Election timeout only | 567 to 900 | 513 to 1,093 | |
| Probe after 40 ms, timeout 80 ms | 53 to 83 | 159 to 182 | On a loaded cluster, read p99 reached 0.76 s: past 250 ms, clients also try a second API server. |
| 30 ms and 40 ms | 115 to 906 | 97 to 244 | Handshakes with healthy members timed out, which probably hid the majority once. |
| Wait for a majority first | 46 to 117 | 94 to 817 | A second candidate started before it had seen the first one's term, and split the vote. A run beside other tests had 89 to 542 and 94 to 363. |
| Wait for the new term | 59 to 309 | 106 to 199 | At a load average of 183. A paused follower cost up to 209 ms in the same run. |

In one earlier run of the first row, a paused leader did not serve within 120 s of resuming, while the others committed.
Its logs were not kept. It [recurred once](bugs/resumed-leader-not-serving.md).

## A restart while another of three replicas is unreachable

The ledger paused until the third returned, because the restarted disk may be old and the third may hold the only other copy.

| Option | Assessment |
| --- | --- |
| Trust the disk if its inode and boot ID are unchanged | Not a proof: a file system snapshot keeps both. |
| Leave the last log position with a peer at shutdown | Covers no crash. |
| Evict the absent replica | Built in 334c789, and deleted again; see below. Its member is replaced with one that never starts, so both others acknowledge every entry, and the one that keeps running proves it. |
| Also let the evicted replica recover with either survivor | Unsafe: with an old disk, it could do so with each in turn. |

Transactions resumed 2.7 to 3.8 s after the restart, in 6 trials. The costs: an evicted replica needed 1.2 to 6.1 s to rejoin, and needs
both others for that, so a partition that moves from it directly to another replica pauses the ledger. Eviction therefore waits 10 s.

Commits resumed after 4.9 s in one run and 13.8 s in the next. Eight queued writes to the absent replica timed out in turn before the
store was retried. With that backlog discarded at its first failure, three faults took 4.5 to 7.2 s.

With immediate eviction, 2,500 simulation seeds (3,933 evictions, 467 recoveries by two replicas) lost no entry. Of 600 seeds, 6 lose one if the
evicted member keeps running, and 1 if a recovery does not check the log's membership. One seed first failed to recover, because the
model's removed members kept running; real ones exit, and the model now does too. Safety does not depend on that exit: without it, 400 seeds
(601 evictions, 61 recoveries by two replicas) lost no entry.

### Why eviction was deleted

We had listed the moving pause as a cost, but it breaks a guarantee. Pause C for 25 s, resume it and pause B: two of three replicas
ran with intact memory, and nothing committed. A safe return does not exist. Eviction helps only because it stops B and C from
committing without A. If they may, then A and a restarted B cannot tell an idle ledger from one in which B and C committed and B lost
that entry. A protocol for three replicas can survive either the moving pause or the restart during an absence, never both.

**We keep the guarantee.** Five replicas survive both faults, and `down` refuses the restart that would pause three. The deletion
removed about 170 lines from the guard.

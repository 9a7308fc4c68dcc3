# Restarting etcd safely

## Problem

Raft assumes that a member remembers what it acknowledged. Suppose A and B acknowledge a write while C is down, A
stops, and B returns from an older disk image. B and C then elect a leader without the write. Our commit point is
an etcd write, so this loses a committed step. `test_rolled_back_replica_and_lagging_replica_wait_for_the_third`
builds that state.

All figures come from a shared 32-core machine with a load average of 50 to 200, and etcd 3.4.23 unless stated.

## Options

While the other members still commit, the answer is to discard the old member and add a new one. The options
differ in what happens after a majority has stopped. The first two were rejected by analysis, not built.

| Option | Outcome |
| --- | --- |
| Restart exactly a majority of the old members, the longest log included | Permanently blocked if a replacement has left two voters and one of them loses its disk, although the other has all data. With five replicas, an unreachable member that still runs can form a majority without the longest log. |
| `--force-new-cluster` on the longest log | Discards entries above the locally known commit index, and a follower's index trails acknowledged writes. The single member also accepts writes on one disk until the others join. |
| **Write the new cluster's data directories ourselves** | Chosen. The seed's log is the longest log plus membership entries for all-new members, so it starts with a full quorum size, and a new cluster ID fences old members. |

The choice gives one rule, that no member is started twice, and needs no learners. Its cost is about 370 lines that
depend on etcd's log format. They pass the same tests on 3.4.23 and 3.5.16; other series are refused.

Details that the safety argument needs:

- **etcd's own join procedure is not used.** It takes the member ID from whichever peer answers first, and a lagging
  peer would return the old ID. We write an empty log that names the ID.
- **Promises are durable.** Otherwise a seed that never found a majority could later outrank the generation that
  did commit.
- **Reports are confirmed.** Without the second pass, reporters could rejoin the old generation one after another
  while a paused coordinator collects their outdated reports.
- **The removal claim never expires.** With a lease, a paused supervisor's delayed removal could leave three of five
  members, and so a quorum of two. Others complete an abandoned claim instead.

## What went wrong

| Guess | Measurement | Change |
| --- | --- | --- |
| A snapshot every 5,000 entries keeps replay cheap. | The soak had recoveries of 31 and 48 s. Entries are cheap, but each replayed membership change is not: over 14 restarts of five replicas, etcd's CPU time per restart grew from 1.6 to 11 s. | A snapshot every 500 entries: a median of 1.6 s, without growth. |
| Parsing the whole log in Python is fast enough. | 3.5 s for a full 64 MB segment, and the seed parses twice. | Skip records that the second-to-last snapshot covers: 0.49 s. |
| A checksum in every value detects all database corruption. | Of 300 randomly damaged databases, 120 did not load, 53 failed a checksum, 125 were unaffected and **2 silently lacked keys**. | Among equally long logs, the seed is the one with the largest sum of key revisions. The remaining case is [below](#a-hidden-record-in-the-only-longest-log). |
| A rejoined member serves as soon as it has caught up. | Usually after 0.8 s, but at times 6 s later when it receives a snapshot. That equals etcd's timeout for publishing a member's attributes. | [Below](#a-publication-that-a-snapshot-skips). |
| Hedging is cheap. | Found by reading, after stalls on an overloaded machine: each stalled transaction began at the shortest delay and opened about twenty TLS connections. | The delay grows with the whole client's stall. Its own gain was not isolated. |
| A member that lags can always be replaced. | Found by reading: with one of three replicas down, it may still be the second vote. | It is stopped only while enough replicas for a recovery are reachable. |

The simulation's first liveness failures were errors of its model, which kept dropping most messages after the
faults had ended.

## A hidden record in the only longest log

A test removes one element from a leaf page of the leader's database, after the leader has appended an entry that no
follower holds. The key was lost in the next generation. Only the last option was built.

| Option | Assessment |
| --- | --- |
| A periodic digest of all keys, written through the log | Leaves the records since the last digest unchecked, and those include the head. |
| Seeding from a checksummed copy of the database | Has no copy just after a snapshot arrives, and copies corruption of a running member. |
| **Comparing databases at the end of the shorter log** | A database holds only committed entries, so an intact replica has the hidden record even if its log is shorter. |

Each report has the sum of key revisions at its last 32 revisions, so the round needs no further message. The whole
inspection took 0.5 s with 40 members.

## A publication that a snapshot skips

etcd opens its client port when it applies the entry that publishes its attributes. If the leader applies that entry
before it creates the joining member's snapshot, the member never applies it and retries after a timeout. In 12 rejoins,
exactly the 6 whose snapshot held the attributes took 7.2 to 7.4 s; the others took 1.0 to 1.5 s.

Replacing such a member with another empty one would repeat the race. Its successor therefore starts from the snapshot
that was just received, and needs only entries. The next 12 rejoins took 0.9 to 1.9 s, three of them with a replacement.

## Evidence

- 2,500 simulation seeds each for 3 and 5 replicas pass. The simulation fails, as it should, when a bare majority may
  recover or when removals are not claimed; both are tests.
- The soak completed 532 rounds, across these changes, on both etcd series with 3 and 5 replicas. Each round restarts
  some replicas, three times in four with an empty, old or corrupt disk, and adds up to three faults during the
  recovery. No acknowledged write was lost, and every round recovered unattended. In the 106 rounds after the snapshot
  change, the first commit came a median of 4 to 7 s, and at most 12 s, after the last fault.
- One further soak run was abandoned: it had killed the supervisor's `etcd --version` check instead of a member.
- The soak has no partitions, which `tests/faults` covers, and it does not drop etcd's unsynchronized writes.

## The design in release 0.5.0

### The guard

No etcd member is started twice, so Raft never relies on a disk that may be outdated. While the other replicas are committing, a returning replica replaces its etcd member
with a new, empty one. Members are removed one at a time, so a quorum is always a majority of the replicas. If no replica is committing, one of them
coordinates the start of a new etcd cluster, which is called a *generation*:

1. One replica more than a majority stop their members and durably promise to join no earlier generation. Each verifies its data and reports its last log entry.
2. The coordinator confirms that all of them are still stopped, so no earlier generation can commit.
3. It compares their databases. One that differs from the majority counts as corrupt, and in a tie the one with fewer records does.
4. The intact replica with the latest log starts the new cluster. Nothing commits until a majority holds that log.

Before the first generation of a new or restored ledger, all replicas store a random ledger ID. A disk with another ID counts as empty in a recovery, and its replica does not rejoin.
Two ledgers that a release before 0.4.0 restored from one backup share their ID. Once one has committed under 0.4.0, a later log that such a release left on the other counts as empty too.

A committed entry is on a majority of the replicas, so at least two of the reporting replicas stored it. If one of their disks is damaged, the other still
has the entry, and by Raft's log order so does the latest log. This argument has three limits:

- A disk that was rolled back looks like that of a replica that is merely behind. So does a log whose last records were zeroed, if they were written within half a second of a crash.
  If more disks are damaged than the table allows and one of them was rolled back, entries can be lost. A disk counts as damaged until its replica has rejoined.
- Two databases are compared only at their latest revisions, and only if one log contains the other's last entry. Otherwise a record that corruption hides goes undetected.
- Resuming a virtual machine from an old *memory* snapshot is not detected. Restore only its disk.

The ledger pauses after a rollback if a replica's disk or a running service process remembers a later commit. Each replica records one twice a second, `ledger replace` keeps it unless you pass `--force`, and a recovery
waits for a log that includes it. A replica that missed the recovery, or a process that finds a lower revision than before, stops training and the API at its first contact.
The service cannot notice a rollback of every disk during which all its processes stop, so restore a backup instead of reverting the machines to snapshots. Members and auditors [detect](../docs/audit.md#when-a-check-fails) one that loses something that they had verified.

### etcd

A replica runs the executable that `etcd_binary` names, or else `etcd` from `PATH`. Without either, it unpacks the `etcd-server` package into `~/.cache/guildhall`.
The guard writes etcd's log format, so it accepts only etcd 3.5 (3.5.6 or later) and the unmaintained 3.4 (3.4.22 or later).

To move from 3.4 to 3.5, upgrade one replica at a time, and do not leave one behind. Once all running members have 3.5, which can also happen while the last 3.4 replica restarts, etcd refuses 3.4 for good.
That replica's pause reason then tells you to upgrade it.

Never start etcd on a replica's data by hand. etcd compacts its history automatically, has no space quota and is never defragmented.

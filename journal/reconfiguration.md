# Changing the hosts of a running cluster

## Problem

The replicas and workers were a static table in every process's file. Adding a worker restarted every host, and the
replica set was fixed for life, because the [recovery proof](etcd-guard.md) counts reports against that table. One
replica that restarted with five names in its table stalled commits for 20 s.

## Options

Only the last one was built.

| Option | Assessment |
| --- | --- |
| Change the replicas only in a recovery round | The simplest proof, since a generation has one replica set. Every change would stop all members, and a round takes longer than the 2 s that a change may cost. |
| Stable sets of 2 and 4 replicas, one addition or removal each | A restart removes a member for a moment. With 4 replicas, 2 then commit, and with 2, one does. A recovery would need all 4, and three intact disks. |
| etcd's learners | One at a time, with promotion bugs in the releases that we accept. The etcd database is small; the step store is what takes long to copy. |
| Read the replica set from the seed's log | The set decides whose reports are needed before a seed is known, and it would need more of etcd's file formats. |
| **A joint configuration, which each replica also stores in a file** | Chosen. Stable sets have 3 or 5 voters, and etcd's members still change one at a time. |

## Design

`ClusterConfiguration` is one versioned value in etcd. It lists the replicas that receive steps, the **voters**, and during a
change the **joint voters**. The other replicas only copy. A change from the set V to W replaces one voter, adds two
or removes two, in these versions:

| Version | Voters | Joint voters | Written when |
| --- | --- | --- | --- |
| 1 | V | | The new replicas are listed, and start to copy. |
| 2 | V | W | They have caught up. From here on, a step needs a majority of V and one of W. |
| 3 | W | V | The new replicas, and a majority of both sets that stays, hold everything that was committed before version 2. etcd's members now move to W. |
| 4 | W | | No member outside W is left, and at most one of W is missing. |

To undo a change, exchange the two sets again or drop the joint voters. So there are three operations, and the
command needs no state of its own.

## Safety argument

The fault model is the guard's: any crashes, pauses and partitions, and one damaged disk, which counts until its replica has rejoined.

1. **A commit names its version.** The transaction that advances the head compares the version under which the
   leader counted the acknowledgements. So does the transaction that registers an uploaded asset. Version 3 is written only
   after a majority of W has verified its store against a revision at or after version 2. Every committed step is
   therefore on a majority of the current voters.
2. **Every Raft quorum contains a majority of the voters or of the joint voters.** Members change in this order: complete a
   claimed removal; add the missing members that are in both sets; claim and remove one that is not a voter; add the other
   voters; claim a replica's own replacement. A claim compares the version and the previous claim. An addition has no condition in etcd, so the
   replica reads the version again afterward, and starts the member only if it is unchanged. A member that never starts only
   enlarges the quorum.
3. **Version k + 1 is written only after a majority of each set of version k has stored k in a file.** Files hold only committed versions. A replica stores
   the latest version before it starts a member, so a rejoin repairs that file too.
4. **A recovery under version k needs the reports of a majority plus one of each of its sets,** and is abandoned when any response, including
   the confirmation, shows a later version. Consecutive versions share a set. If k + 2 had been written, two reporters would have stored k + 1, and
   one of them is intact. So the log holds at most version k + 1.
5. **Under k and k + 1, only the sets of k have had members.** An exchange keeps both sets, and a new joint set gets no member. By 2, the reporters
   stop every quorum, and one intact reporter has each committed entry. The rest is the guard's argument.
6. **The new generation's members are the voters of k,** which is valid under k + 1 too, even if a delayed transaction writes it later. If only a joint voter has the
   latest log, it is one further member: a majority of n + 1 contains a majority of the n voters. It is then removed as in 2.
7. **A new replica is not a damaged one.** A replica that finds itself listed without a vote and without a log records that, until its first member
   serves. Its report counts as intact. Otherwise one lost disk during a change from 3 to 5 would block the recovery for good.

A restarted replica answers for its store only after a linearizable read has shown that it is listed, and gets a member only as in 2.

The limit is that of a rollback of all disks. A removed replica never rejoins, so damage to removed replicas adds up. If all
replicas of an earlier set run again, and none of their disks knows a later version, they form a ledger that no current process contacts.

## The other hosts

Orchestrators and API servers need no entry, since nobody connects to them by name; workers only get the API addresses for renewals. Workers
never read etcd. Each orchestrator sends them the configuration on the connection that carries its routes and uploads, so it always arrives first.
Orchestrators, API servers and replicas read it with transactions that they sent anyway.

Version 1 fixes only the voters' names. The procedure of 0.4.0, new files and a restart of each host, therefore works until the first `deploy apply`.

## What went wrong

| Guess | Finding | Change |
| --- | --- | --- |
| A recovery's members can always be the voters. | By analysis: with one damaged disk, the replica that leaves can have the only latest log. | It seeds as one further member. That occurred once in 300 seeds. |
| A new replica's empty disk can count as damaged. | The simulation does not recover in 2 of 19 seeds. | The `new-replica` file. |
| A new voter can add its own member first, as a restarting one does. | Two replicas commit that are a majority of neither set, in 1 of 120 seeds. | The order in 2. |
| A replica may adopt any later version that a peer shows. | By analysis: a disk from before a restore has a higher version, and would stay in the others' memory. | Only versions of its own ledger are kept. Others are followed while most peers have them. |
| Only a stored version tells which ledger a replica belongs to. | A restored ledger stopped before it had stored version 1, and one disk of the previous ledger then blocked its recovery. | A replica also takes the ledger's ID from its own log. |
| `cluster change` should update the agents' files. | An agent reloads a changed file: 18 of 20 members missed a step. | Only the files of stopped agents change. |
| A restarted worker is back once it is warm. | After repeated restarts, the leader's backoff kept it out for some more seconds, while the next process stopped. | `host restart` waits for that too. |
| A worker can decide once whether it preloads the assets. | After two removals, the coordinator had none. The gap was 1.85 to 2.48 s in three runs. | It decides in each epoch: 1.11 s in one run. |

## Evidence

The guard's simulation passed 300 seeds, with 1,199 completed changes, 545 recoveries under joint voters, and 1,574 attempts to give a replica an old or empty disk.
Planted bugs, and the seeds of the guard's simulation that report them:

| Bug | Result |
| --- | --- |
| All voters change at once | A minority commits in 2 of 2 seeds. This is a test. |
| A new voter is added before a missing old one | A minority commits in 1 of 120. |
| A recovery counts only the voters | No recovery in 2 of 22; no lost entry in those. |
| A new replica counts as damaged | No recovery in 2 of 19. |

The product's simulator changes the step stores and workers. Two tests there remove the version from the commit, and the wait for the data.

`python -m experiments.maintenance workloads/maintenance.toml DIRECTORY` runs every procedure under traffic. All processes shared four cores of a busy machine, and etcd was 3.4.23; 3.5 was not run.
No run had a failed request or a violation. These are the longest commit gaps in seconds:

| Procedure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Add a worker; move one | 0.66; 1.03 | 1.33; 1.48 | 0.95; 1.69 |
| Remove a worker, before the fix above | 1.85 | **2.35** | **2.48** |
| Add or remove an orchestrator and an API server | 0.86 | 0.71 | 0.78 |
| Move a replica | 0.53 | 1.38 | 1.78 |
| From 3 replicas to 5; back | 1.74; 0.51 | 1.00; **11.12** | 1.55; 0.45 |
| Replace a dead replica | 0.51 | 1.13 | 0.65 |
| Restart everything in turn, with 5 replicas; with 3 | 1.49; 1.10 | **6.25; 2.38** | 1.79; 1.34 |

In run 1, a packet filter dropped all traffic of the dead replica, and the agents' files still changed. The two longest gaps of run 2 came from
[another bug](bugs/idle-worker-displaces-working-one.md), which run 3 no longer had. An earlier run with 50 members saturated the cores, had that bug too, and reached 7.0 s.

With `--fault-rounds 14`, 14 changes each had a kill, a pause, an empty or old disk, a kill of all replicas, an interruption or an undo after a random version.
Each removed replica was then started again, the former voters on the disks that they had as voters, and none served. A kill of all replicas stopped commits for 8 and 12 s. 11 of 34,973 requests failed, all during faults that permit an outage.
Of the checks on 54,089 operations, only that of the validation draw's size failed. Its bound was outdated then, and the run was not verified again after its correction.

A later run with 12 of the 20 members protected, through a second cohort with `is_protected = true` (2b347b79), was **valid**: 37,980 operations, 1,159 steps and no failed request. The kills of all replicas stopped commits for 7.2 and 10.4 s.
One restart on an old disk stopped them for 6.5 s. It came in the second between the removal of the old etcd member and the start of the new one, when the other two were the only quorum.

A running cluster of 0.4.0 was upgraded, grown to five replicas, shrunk to one old and two new ones, and restarted in turn. Its audit extends the earlier export.
A backup of it was then restored, and a replica moved again.

## The design in release 0.5.0

### Changing the replicas

etcd holds the cluster's configuration, and each replica keeps a copy in `etcd/configuration`. A new, restored or upgraded ledger adopts the `topology` of its replicas.
Until the first [change](../docs/deployment.md#change-the-hosts), that fixes only their names, and every process uses the addresses and workers of its own file. A backup holds no configuration.

A change replaces one voter, or adds or removes two. It is a sequence of versions:

1. The new replicas are listed without a vote, and copy the ledger.
2. The new set becomes the *joint voters*. From now on, each step needs a majority of both sets, and a recovery needs the reports that each set requires.
3. Once the new replicas hold everything from before, the two sets are exchanged. etcd's members follow one at a time.
4. The old set is dropped, and then its replicas.

A version is written only after a majority has stored the previous one, so a recovery always learns which sets can have committed.
A starting replica answers only after the ledger has confirmed that it is listed.

Removed replicas never rejoin, so damage to them adds up. If all replicas of an earlier set run again with old disks and reach no current one, they form a separate ledger, which no current process contacts.

### Limits of a change

| Limit | Reason |
| --- | --- |
| There are 3 or 5 replicas. | With an even number, half of them could commit while one restarts. |
| The replicas that stay must be ready, and a majority both before and after each step. | Otherwise `apply` refuses the change. Start or repair the replica that it names. |
| When one of three replicas moves, the old one stops voting just before the new one starts. | If another replica fails in that second, the ledger [pauses](../docs/operations.md#recovery) until it is back. |
| A change from three replicas to five needs all three. | Without one of them, the ledger commits, but the [change waits](bugs/growth-stops-ledger.md). |
| Each change keeps one replica and one worker at their addresses and ports. | New processes and offline agents find the others through them. Move those two in a second change. |
| `model` is the ledger's [current model](../docs/models.md#change-the-model), and no member has `nodes`. | Only a new deployment can create those. |

If the deployment has never started, use the new directories with `host init` instead, and keep its replicas.

### Replace a machine that is gone

Replace the host in the inventory, and [change the hosts](../docs/deployment.md#change-the-hosts). The old machine need not answer.

Do this soon, because the change needs a running ledger. With three replicas, a restart of a second one [pauses](../docs/operations.md#recovery) the ledger until all three run.
Then only a [replacement](../docs/operations.md#replace-a-replicas-disk) with the lost replica's name and address helps, so give hosts DNS names that you can reassign.

If the old machine returns, its replica neither votes nor answers, whatever its disk holds. Stop it, and delete its data and credentials.
Its certificates stay valid, so [replace the authorities](../docs/operations.md#renew-certificates) if the machine may have fallen into other hands.

# What the simulator drives

## Problem

Process-level fault tests take tens of seconds each, cannot aim at the milliseconds between a replica's
acknowledgement and the commit, and cannot be replayed.

## Options

1. Call the I/O-free state machines from a purpose-built driver. Fastest, but retries, timeouts, cancellation,
   quorum counting and catch-up live in coroutines, and the driver would test its own copy of them. Not built.
2. Give each simulated process an asyncio event loop on virtual time, with in-memory `create_connection`,
   `create_server` and `run_in_executor`. The orchestrator and the replica server then run unchanged, down to frames
   and files. A seed costs about 0.5 s of CPU time for 25 committed steps.

Option 2 was chosen. Workers at first kept a driver of their own. The collective and the uploads live in coroutines,
so the whole worker server now runs too, on a NumPy backend. The arena needed no substitute, because its segments
also work within one process. A seed now costs 1.9 s of CPU time for 33 committed steps, on an overloaded machine.

## What determinism needed

- Sets of tasks iterate by address. Simulated tasks hash by creation order.
- The agent's connector iterated over a set of endpoints; it now sorts them.
- Dropping a killed process's coroutines would run their `finally` blocks whenever the garbage collector chose.
  Instead the process loses all I/O and is unwound at once.
- A finalizer releases an arena slot, so the garbage collector runs only at fixed virtual times, and log records
  drop their arguments, which can refer to a slot through a traceback.

## Wrong guesses

- The first 4,000 or so seeds all passed, which said little until deliberate defects were tried. Six of eight showed in
  the first seed. With uniformly drawn faults, only 3 of 60 seeds fenced a former leader, the missing epoch condition
  needed 162 seeds, and the missing incarnation condition was not found in several minutes. It needs three faults at
  once: a replica that did not store the step, a delayed commit, and a second replica erased and registered again
  before that commit arrives.
- Faults now favor the commit phase, the leader, pauses and delays, and 30% of the seeds start with a partitioned
  replica. Of 200 seeds, 5 then find the missing epoch condition and 1 the missing incarnation condition, which also
  has a scripted scenario. Defects that need four coincident faults probably still escape.
- A commit without the epoch condition was expected to show as a lost step. The first symptom was a broken
  `effective_step`: the new epoch lowered the begun step, an edit was promised for that step, and then the old
  epoch's version of it committed.
- With 358 pairs of phase and fault, random seeds reach a particular defect slowly: 20 seeds for an ignored broken
  link, 22 for a gradient of an aborted model, 42 for the missing epoch condition, and 45 for totals lost when a member
  moves. The tests of rare defects therefore fix the cluster and the pairs. For one release all defect tests did, and
  nothing showed any longer that the random seeds find anything. Twelve defects are tested against those seeds again.
- With equal members and a batch of 12, the nearby members cannot make room for a period above 2. Seeds therefore also
  draw the batch size, and often give their distant members a tenth of the data.
- One step without a skip was taken as recovery. A member that is visited in one step of 64 satisfies that. Eight further
  steps must now skip no due member, which failed 7 of the first 80 seeds with periods.

## Defects found

The reference settlement disagreed in 23 of 400 seeds: the rate limit ignored vetoed samples in a step that applied
no update. The other defects came from scripted scenarios, which assert on epochs and on virtual time;
random seeds tolerate slow recovery.

- A worker that joined within a second of an epoch's start, during a begin transaction, aborted that step.
- A worker that completed its handshake and then froze delayed a new leader's first step by a whole failure timeout.
  The wait for workers' statuses is now half of it.
- A lasting broken link between two machines with two workers each stopped commits for 29.5 s, because only the
  coordinator was blamed, and the machine's next worker took its role. A repeated abort now excludes the whole
  machine. The longest gap is 7 s, and 90 s commit 206 steps instead of 100; without the fault they commit 296.
- A machine that could not reach the replicas cost one upload timeout per worker. The next attempt now uses another.
- The orchestrator and the uploader each encode the records. Had the encodings differed, as between two releases,
  the committed hash would have been on no replica. The uploader now returns its hash.
- With periods, the second round trip of a split visit counted as slow computation, and so did a route that had just become
  longer. Healthy members were then skipped as `slow_nodes` for up to 64 steps at a time. Both now count as distance.
- A member whose nodes differ in round trip, or in whether they can run a local visit, is still skipped that way, because the
  estimate is the least of the member's recent round trips. Seeds now give all nodes of a member one release, so they do not show it.

## Runs

Before the relay tree, `guildhall simulate --seeds 10000` reported no violation in 217,751 committed steps and 103,900
faults, with each of the 154 pairs of that time hit at least 261 times. It took 107 minutes of CPU time on an AMD EPYC.
The runs with [bounded staleness](regions-and-staleness.md#choice) came later.
With periods, seeds 200,000 to 200,499 had no violation in 28,716 steps and 4,785 faults. They had 3,893 visits with a period,
1,439 changes of period, 320 failovers within a period and 2,348 skips for slow nodes.

### With slow links and late replies

In 15% of the seeds, one member has a [slow link](slow-links.md), which in half of them also loses data. In a quarter, 3% of the replies are late. Half of the following seeds were protected.
The 141 seeds with a slow link from 8,000,000 to 8,000,999 had no violation. An earlier version kept the losses while it required steps without a skip, and three seeds failed: a retransmission outlasted the grace period, which may skip a healthy node.
Of 259 seeds from 8,100,000 on, the protected, projected 8,100,057 and 8,100,249 failed, through one error of the liveness check that remains. In the first, two members demand three, and one of them has a discount of 63%.
It does not count for the other, so both are rightly skipped, but the check assumes that the other would take part.

### Release 0.5.0

| Seeds | Commit | Violations |
| --- | --- | --- |
| 7,000,000 to 7,001,499 | 185593de | One: a member [missed two steps](step-deadline.md#a-hedge-that-overtakes-a-split-visit) after its route had changed. |
| 7,100,000 to 7,100,999, protected and with projected rules | 185593de | 57, all from [one fault](projection.md#the-norm-limit-of-a-very-small-model), which is fixed |
| 7,200,000 to 7,200,999, the same | ec0a1fb5 | Two, which remain |

In seed 7,200,981, a healthy member is skipped as late after the faults. Seed 7,200,576 is an error of the checker: it reconstructs one element of a projected update a rounding unit away from the applied one, and that tensor
breaks the rules. The applied tensor, which the entry's fingerprint shows whole in this model, passes both rules by the checker's own measure. The cause was [the rounding of the probes' gradients](bugs/projected-share-on-rounding-boundary.md).
The goal was 5,000 seeds without protection. They take about 9 CPU seconds each, and the run was stopped early.

## The design in release 0.5.0

### Coverage

`guildhall simulate` runs the production orchestrators, workers, replicas and visits in one thread on virtual time. It replaces the network,
etcd, scorer processes and the model. A seed determines the cluster's shape, policy and faults, and so the whole run.

```
guildhall simulate --seeds 1000                            # --processes limits the cores; TMPDIR may be in memory
guildhall simulate --first-seed 4711 --seeds 1 --verbose   # replay one seed with its log
guildhall simulate --protected                             # with protected members and faults of the custodian
```

It injects overlapping process, network and disk faults, checks every commit against an independent float64 model, and requires recovery after the last fault.
In 15% of the seeds, a replica also fails at a segment boundary and misses up to four segments.
In 2%, training continues until it pauses on convergence, and must stay paused during further faults.
In 3%, replicas and workers are added and removed during further faults.
In a third of the seeds, each phase between workers gets a fault after the recovery, and a second recovery is required.

The simulator does not cover etcd and its guard, the scorers' pipes, memory that changes during a computation, sample sketches, HTTP, clock skew, loss of
unsynchronized writes, a crash within one disk job, damage to several replicas, retention, or a member whose nodes differ in distance.

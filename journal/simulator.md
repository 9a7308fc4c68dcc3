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

Option 2 was chosen. Workers and agents keep a small driver of their own, because their servers need PyTorch.

## What determinism needed

- Sets of tasks iterate by address. Simulated tasks hash by creation order.
- The agent's connector iterated over a set of endpoints; it now sorts them.
- Dropping a killed process's coroutines would run their `finally` blocks whenever the garbage collector chose.
  Instead the process loses all I/O and is unwound at once.

## Wrong guesses

- The first 300 seeds all passed, which said little until deliberate defects were tried. Seven of eight were found by
  random seeds, the missing epoch condition within about 30 and the others within a few.
- The missing incarnation condition was not found in several minutes of random seeds. It needs three faults at
  once: one replica that did not store the step, a delayed commit, and a second replica erased and registered again
  before that commit arrives. A scripted scenario covers it. Other defects that need three coincident faults may
  equally escape the random seeds.
- A commit without the epoch condition was expected to show as a lost step. The first symptom was a broken
  `effective_step`: the new epoch lowered the begun step, an edit was promised for that step, and then the old
  epoch's version of it committed.

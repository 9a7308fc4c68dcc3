# Orchestrator failover and rollback

## Problem

Commits must resume within 3 s of losing a machine that held the etcd leader, the orchestrator leader and a worker.
Each of the three takes about 1 s to detect, so the detections must overlap.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Choice | Alternative and its cost |
| --- | --- | --- |
| When does the standby's timeout run? | Also while etcd is electing | Restarting it when etcd answers again avoids some needless takeovers, but adds up to 1 s |
| When does the standby connect to workers? | Always | Connecting at takeover adds a second timeout for the dead worker |
| How does a leader roll back? | It takes over from itself, and reuses the state in memory if the head matches | A separate path would need its own handling of unknown outcomes |
| Which steps does a lost worker abort? | From the first that needs it | Aborting all discards scored work and lengthens the gap |
| What if a begin reads the operator's pause? | The epoch ends | Running the step commits after the pause looked complete; holding it shows a step in flight forever |

## Measurements

Longest commit gap on one overloaded 32-core machine (load average 92 to 124), with 8 members and 2 workers.
Without a fault the longest gap was 0.64 s.

| Fault | SIGSTOP | SIGKILL |
| --- | --- | --- |
| etcd leader's replica, orchestrator leader and a worker | 1.62, 1.97, 1.87 s | 2.80, 2.20, 2.73 s |
| Orchestrator leader | 2.10 s | 1.96 s |
| etcd leader's replica | 0.94 s | 1.38 s |
| First row, at load average 177 to 227 | 2.85, 3.25, 1.48 s | 1.80, 2.88, 0.93 s |

In the last row, the new epoch's first step began 0.94 to 1.93 s after the fault and took 0.35 to 1.39 s. Loading the
state was expected to need a standby that follows the ledger. It does not at this model size: from acquiring the epoch
to the first begin took 0.05 to 0.11 s.

# Locking the control log for a model change

## Problem

A model change hashes its sequence number into its records, stores them, and commits only if no event has taken that number. [Steady edits](bugs/edits-fail-model-change.md) therefore made it fail for ever.

## Options

Only the last one was built and measured.

| Option | Assessment |
| --- | --- |
| Reserve the sequence numbers at the first pin | A later edit would be validated against the old model and applied after the new one, so its member would not be withheld. A failed change would leave a gap. |
| Shorten the interval | It always contains a durable write on two replicas, and each member may edit 35 times per second on each server. |
| Lock in every attempt | Storing a large model would delay vetoes even when nobody competes with the change. |
| A lock with a fixed lifetime | The store of a large model would outlast it. |
| **Lock after the first conflict, while the holder sends heartbeats** | Chosen. |

## Design

The first pin writes `frontier/log-lock` with the epoch, and the commit deletes it. Every append requires that the key is absent, and polls while it exists.
A waiting writer deletes a lock whose epoch is over, or whose holder has sent no heartbeat during 30 polls, which take 1.5 s. So a killed command blocks nothing for long, even without an orchestrator.

The lock affects only progress. The commit still compares the length of the log, so deleting the lock too early costs one attempt.

## Cost

Each append has one more condition. During a locked attempt, writes wait for the store of up to eight models, and get 503 if that exceeds their deadline of 2 s. No step trains meanwhile.
With the stand-in, 400 members and 20 edits per second on three loaded cores, one run took 13 s and four epochs, including the restart of the workers, and no edit failed.

A skill that is registered while the next model is being built still costs an attempt, because the lock begins only at the pin.

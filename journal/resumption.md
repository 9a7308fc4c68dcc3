# Resumption without a quorum

## Problem

One paid step could change a month's amounts by any amount, so two releases added rules on who may cause one: nine tenths of the
active members, a majority in every step, a catch-up of nine times the missed steps, and a timeout of two month ends. They took
over half of the 403 lines of `progress.py` and `attendance.py`, and seven sentences of the manual that no operator could apply. Four known issues
remained, and a failover, a slow custodian or new held-out samples still ran paid steps past them.

A step now counts toward a settlement only as far as it applied samples, so it no longer matters who causes one.

## Rule

Training pauses when the model stops improving. It resumes when a change can improve the model, or when a member takes part again
after 100 skipped steps.

The replayed state is one table, from a member's index to the first step of its current absence. Any skip counts, so the same rule covers
a member that was offline, unconfirmed, without a custodian or without nodes, and one that has never trained.
During a pause, the leader runs steps while such a member seems available. The first step in which it takes part resumes training.

| Option for a member that is connected but fails | Result |
| --- | --- |
| It counts as available | The pause never begins. |
| It counts as present | The plateau ignores its data for good. |
| Try it in 32 steps, and again after a reconnection (0.4.0) | The count was replayed state, and a node that recovered without reconnecting was never tried. |
| **Try it once an hour, and after a reconnection** | It costs a few steps an hour while the member fails. The times are in the leader's memory, so a new epoch tries once more. |

A run of vetoes resumes nothing when it ends. A member whose skill rule passes one update in a hundred would otherwise prevent every pause.

Adding a rule and removing a member resume nothing either: neither can improve a converged model, and 200 more steps would only overfit it.

## What went with it

`Convergence.min_step_count` existed for the catch-up, and made a resumption last 200 steps although the next measurement counted
some earlier ones. A negative initial `step_count` does the latter. `ControlState.operator_resume_sequence` and the leader's reads of the
calendar are gone too. None of this state enters an audit or a settlement, and the best versions are computed as before.
A snapshot of release 0.4.0 keeps its absences, and loses a catch-up that was in progress.

## The scheduling of groups

The noise floor made a second family of rules unnecessary: `group_schedule.py` (148 lines) aligned the visits to expensive profiles and refused
periods that could cost a step its minimum group. Only the bound on a protected node's visit remains, in `visit_limits.py`.
The audit still replays `is_aligned` in records of format version 4, and accepts that an upgrade ends an alignment in any step.

## The design in release 0.5.0

### The pause on convergence

Training pauses by itself when the held-out losses have not improved for 200 steps. After a long improvement it waits longer. `guildhall status` then names the [best version](convergence.md#the-best-version).
A task that overfits can pause training while another task still improves slowly.

Training resumes for at least 200 steps when something changes that can improve the model:

- A node reports new or changed data, a member with data is readmitted, or a member removes or changes a rule.
- A member takes part again after at least 100 steps have skipped it, for whatever reason.
- The operator [changes the model](../docs/models.md#change-the-model) or the training policy, or runs `guildhall training resume`.

Training waits for no other member, because a step [counts toward pay](../docs/pay.md#settlement-rules) only as far as it applied samples.
Single steps also run during a pause: when 256 changes wait to be recorded, and to try a connected member whose visits have been failing, once an hour, when one of its agents reconnects, and [when it answers pings again](bugs/returned-member-does-not-resume.md).

To train without end, run
`guildhall training policy pause_on_convergence=false`. A cooperative that a release before 0.3.0 created starts with that value.

# One type for each kind of visit

## Problem

Split, local and protected visits shared their messages. A local visit was a `ForwardRequest` whose `trunk_weights` was not `None`, a veto was a `ShareReply` with an empty share, and an attempt had `is_local`,
`reply_type` and four optional results. A node's disclosure was a string in its configuration and two flags in its `Hello`, one of whose four combinations meant nothing.
The worker, the node and `entry verify` each scaled, clipped, discounted, rounded and added noise in their own code.

## Choice

| Was | Is |
| --- | --- |
| `ForwardRequest` with optional `trunk_weights`, nested in `ShareRequest` | `ForwardRequest`, `LocalRequest` and `ShareRequest`, with the common fields in `FirstRequest` |
| Two reply types with optional fields | `ForwardReply`, `LocalReply`, `ShareReply`, `VetoReply` and `EmptyReply` |
| `Attempt` with flags | `SplitAttempt`, `LocalAttempt` and `ShareAttempt` |
| A string and two flags | `Disclosure`, a `StrEnum`, so configurations and programs that pass strings keep working |
| Three assemblies of the update | `protection.updates.create_update` |

A local visit with unlabelled samples got no type of its own. Only the node knows beforehand which samples it will read, so it is a `LocalReply` with a longer gradient.

## What it cost

The aim was less code, and the source grew by 167 lines instead (723 added, 556 removed). The branches shrank, but the split into four more modules added their imports and class declarations.
It paid off in the next changes: 8-bit visits, 16-bit shares and model deltas each changed one kind's types, and the rounding of shares one function.

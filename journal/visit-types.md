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

## The design in release 0.5.0

### The virtual batch

The service plans from each node's sample count. In each step, a member supplies its [quota](automatic-quotas.md#quotas) of samples from one of its nodes. Nodes are chosen in proportion to their size, anew after every 16 visits. From 128 members on, that interval grows with the cooperative, up to 256 visits.

Each node's samples are read in a pseudorandom order, and its **cursor** in that order advances even if the update is vetoed.

An entry records its **path**: the node, the range of positions, the attempt, the worker and the codec. From that, a member can recompute its update.

### A visit

In a **split** visit, the worker sends the encoder's weights and a sample range, and the agent returns activations, tasks and labels. The worker then sends the gradient at the cut, and the agent returns the encoder's gradient.
In a **local** visit, the agent also receives the trunk's weights and answers in one round trip. Distant and [protected](protected-contributions.md#the-protocol) nodes get local visits.
So does every node if the weights have 8 bits and the trunk has at most 131,072 parameters. Unless the node is protected, the worker still computes the trunk's gradient from the activations.

The loss is the cross-entropy over the labels of each sample's own task. The member's gradient `g_i` covers the
encoder and the trunk, summed over its samples.

### The update

```text
step_rate   = learning_rate * clamp(decay_start_step / step, final_learning_rate_ratio, 1)
scale       = 1 / (sqrt(v) + epsilon)
u_i         = -step_rate * scale * g_i / batch_size, clipped to the norm
              clip_factor * learning_rate * sqrt(parameter_count * sample_count_i / batch_size),
              plus noise_i,
              times 1 - discount_i / 1000
next theta  = theta + U, where U is the sum of the u_i that pass their members' rules,
              plus the supplementary noise
next v      = max(0, 1 - second_moment_rate * applied_sample_count / batch_size) * v
              + second_moment_rate * (U / (step_rate * scale))^2, at most 1e24
```

`batch_size` is the sum of all quotas, whether or not the members are present. The initial `v` is the squared
validation gradient plus its mean.

`noise_i` is zero for a node with `disclosure = "members"`. Otherwise it is the noise of `sample_count_i` samples. The noise of `n` samples is normally distributed, with the standard deviation `0.9 * step_rate * sqrt(n / batch_size)` per element.
Such an update has further norm limits, and the supplementary noise completes its [floor](noise-floor.md#the-noise-floor). A discount multiplies the samples of a noise and of a floor by `(1 - discount_i / 1000)^2`.

If a step has the noise of `n` samples in total, `applied_sample_count` is replaced by `0.81 * n + 0.19 * m`, where `m` is the applied samples with that same factor. This cancels the noise's expected effect on `v`, so each update settles at 0.44 times its size without noise.
If `n` exceeds both `batch_size` and `m`, `second_moment_rate` is divided by 1 plus the excess over the larger, in batches.

The tensor `u_i` that is filtered is the one that is scored and applied:

- `scale` is fixed before the step, and each member is clipped separately.
- There is no momentum, which would apply a gradient again after a new profile may forbid it.
- `U` is not rescaled, so a vetoed member and an absent member have the same effect on `theta` and `v`: none.

Each step records its `step_rate` as `learning_rate`. `discount_i` comes from the [pay limits](../docs/pay.md#discounts).

### The filter

An update must pass every rule. If several reject it, the entry records one of them. Skill rules use the two measurements below.
`max_skill_gain` rejects an update if either is above its limit, and `max_skill_loss` does so if either is below the negated limit. `max_total_skill_gain` adds the measured gain to its
[total](../docs/profiles.md#choose-a-rule). That gain is computed in float64, rounded up to units of 1e-9 and recorded in the entry's `skill_gains`.

| Measurement | Definition |
| --- | --- |
| Directional gain | `-grad L_probe(theta) . u_i` |
| Measured gain | `L_probe(theta) - L_probe(theta + u_i)` |

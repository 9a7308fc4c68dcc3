# Catching up on missed samples

Since [visits became independent](independent-visits.md), catch-up [may raise the noise floor](bugs/small-cooperative-never-caught-up.md), and [more skips join the backlog](bugs/custodian-outage-left-no-backlog.md).

## Problem

A step that [closes early](step-deadline.md) skips a node that is silent for a moment. Pay follows the applied samples, so each such skip cost the member a step's quota.

## Design

Each entry records its member's backlog. A missed visit adds its step quota, up to the samples of 64 steps, and later visits exceed their quota by up to a quarter.
The audit and the reference schedule replay the column, and a new leader reads it from the last record.

| Question | Options | Choice |
| --- | --- | --- |
| Who keeps the backlog? | The worker, which knows the previous step's outcome; the leader, which plans ahead of it | The leader, so that the plan has each visit's true size. It subtracts what the steps in flight have requested, and the audit checks an upper bound, so the lag need not be fixed. |
| Do the others make room? | Yes, as for a period; no | No. A miss left an earlier step short by as much, and nobody's quota should depend on another member's absence. |
| How fast? | At once; a quarter of the quota per visit | A quarter. After an outage of all members, a step is then at most a quarter larger. It covers a member that misses a fifth of its visits. |
| Replace periods by a backlog too? | A distant member would supply its samples in arrears, and a period could change in any step | No. Stored records need the old rule anyway, and the batch could not be kept constant ahead of time. |

No member gains by missing steps: its total never exceeds the sum of its quotas, and its scores are compared with those of the same steps.
A visit that fails with `node_error` or `invalid` adds nothing, so a node cannot discard an update that it has seen and supply it again.

A noisy visit's floor is the noise of eight times its samples. Among six protected members, a quarter more samples from one would add a quarter to everyone's noise.
So catch-up and periods enlarge a noisy visit only up to an eighth of the noise that the step has anyway.

## Its own gain

`experiments.period_pay` ran 256 steps of `400-identical-members.toml`. Twenty members missed 5% of their visits at random and caught up, and twenty others only missed them.
Cells are settlement weights in percent of the other members', for seeds 1 to 3. The target is 90 to 110%, so a miss rate of 5% meets it even without catch-up.

| | Consenting | Protected |
| --- | --- | --- |
| With catch-up | 100, 100, 100 | 100, 100, 99 |
| Without | 95, 95, 94 | 95, 95, 94 |

A breakdown first took the larger visits for a larger quota, and so also priced each skipped step too high. It now derives them from the fall of the backlog, and shows them as `caught_up`.

## Wrong guesses

We first left out `slow_nodes`, as a lasting condition. In the simulator, three pauses of 2 s within 15 s made a member count as slow, and it supplied 85% of its quota.
With that reason included it supplies exactly 100%.

Absences before a member's first visit also counted at first. The order in which agents connect then changed the quotas of the first steps, and two runs that should give identical models did not.

## The design in release 0.5.0

### If you miss a step

Once you have begun to train, the examples of a visit that was skipped as `absent`, `late`, `unresponsive`, `slow_nodes` or `no_custodian` join your **backlog**. Your next visits are up to a quarter larger
until you have supplied them, so a brief delay costs you nothing. The backlog holds the examples of at most 64 steps, or of one visit if your period is longer, and an entry that is skipped as `model_change`, `unconfirmed` or `unreviewed` clears it.

A `max_update_norm` rule sees those larger updates, so keep its limit at least a quarter above your usual norm.
Catching up never makes a protected node's visit larger than half of its rows, and never raises a step's [noise floor](noise-floor.md#the-noise-floor).
In a cooperative of fewer than about nine members with noise, the largest of them therefore cannot catch up.

# Profile cost

**Problem.** One member with 32 rules of 256 probe samples, the most that the limits allow, took the reference workload
from 6.2 to 0.5 steps/s. Every step computed 32 probe gradients for it and waited for them.

CPU time per probe with the stand-in, on one thread of an overloaded machine:

| Probe samples | Gradient, once per step | `max_skill_gain`, per update | `max_total_skill_gain`, per update |
| --- | --- | --- | --- |
| 64 | 21 to 30 ms | 2.5 ms | 6 ms |
| 256 | 84 ms | 8.5 ms | 20 ms |

So a sample costs 0.36 ms, and that profile 3 s.

**Decision.** The member contributes in one of every N steps, where N is the smallest power of 2 that is at least
`(samples / probe_sample_budget)^2`. It depends only on the pinned control state and the step, so replicas and the audit
refuse a `profile_cost` skip in a step in which the member was due.

The options were compared by calculation from the table, as mean CPU time per step:

| Option | 32 x 256 | Worst profile within the limits |
| --- | --- | --- |
| No budget | 3,000 ms | at least 3,000 ms |
| N linear in the samples, budget 512 | 185 ms, as a stall of 3 s in every 16th step | 185 ms |
| N quadratic, budget 768 | 23 ms | 280 ms |
| **N quadratic, budget 512** | **12 ms** | 185 ms, at the budget itself |

- A linear N equalizes CPU time, but not delay. Two probes are evaluated while the step waits for its visits; 32 are not.
- 768 was the first default, chosen from the released cost of 0.22 ms per sample. Probe gradients then became float64.
  512 still covers two probes of the recommended size, and is 6% of 32 cores at 10 steps/s.
- With arbitrary periods, a member could alternate between profiles whose steps differ. Powers of 2 nest.
- Rules are counted instead of distinct skills, because each makes its own pass, and a probe counts as at least 64 samples.
- Measured evaluation time would fit every model, but no audit could reproduce it.

**Result.** In one `guildhall bench` run of 40 members, on 32 cores at a load of 80, the member contributed in 1 of 346 steps.
That step took 1.04 s and the mean 0.22 s, which is 1.5% of a period. `workloads/expensive-profile.toml`, with 400 members,
and a profile just within the budget were not timed.

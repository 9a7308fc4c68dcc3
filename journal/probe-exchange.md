# Probes on many hosts

## Problem

Every host evaluated every probe that one of its members names. On 8 hosts with 8 cores each, that was 185 ms of the 368 ms that a
host's scorers used per step, and the probes were ready 73 ms after the model. Eight hosts were no faster than one machine.

## Choice

- A skill that the average host needs has one owner in each group of at most 8 hosts of a region. All hosts derive the owners from the
  step's plan, and count only the members that it visits, so a probe that no rule needs is not evaluated.
- The owner sends the gradient as 16-bit integers, rounded up or down at random. Hoeffding's inequality bounds the error of a dot product
  at about 2e-6 of the norms' product, with a failure probability of 1e-18. Within the bound, the receiver computes the float64
  gradient itself. The prototype seeded the rounding with the step number, which a member could have predicted.
- A host evaluates the probe itself if the owner fails to, or has another backend, whose float32 error says nothing about its own.
- A rule waits only for the probe of its skill.
- The periodic comparison with eager execution follows the job's reply. It doubled the duration of one probe in 32.
- Each scorer evaluates a synthetic probe after its fork. Its first probe took 100 ms instead of 18, with 3,700 page faults.

## Measurements

Four hosts emulated on six shared cores, 80 members, one run of 20 s each. Only the exchange differs.

| | Probes per step | Scorers, CPU s per step | Workers | Steps/s |
| --- | --- | --- | --- | --- |
| Each host by itself | 30 | 0.61 | 0.24 | 3.3 |
| One owner per probe | 8 | 0.30 | 0.26 | 4.2 |

Step times of the prototype on virtual machines with 8 cores, in ms. They were not repeated for the final code.

| Change | Hosts | Before | After |
| --- | --- | --- | --- |
| One owner per probe, with float32 gradients | 8 | 159 | 149 |
| 16-bit gradients | 8 | 149 | 136 |
| A rule waits only for its own probe | 8 | 128 | 120 |
| That, the check after the reply, and the draw at idle priority | 32 | 106 | 98 |
| Slices of the sum of 16 KiB instead of 64 | 32 | 81 | 77 |

## What lost

- **Float32 probe gradients,** checked in float64 before the commit, took a step on 32 hosts from 90 to 77 ms. But a failed check must
  abort the step. Deciding in float64 on demand needs a bound on the float32 error at these weights, and only the float64 gradient
  gives one: [a fixed margin has failed before](veto-precision.md#margins-that-hold-for-any-model).
- **Rounding to the nearest level** has a bound that always holds, but it is 23 times as wide. By our estimate, 40% of the steps would wait for a float64 gradient.
- **Splitting an owner's probe into four jobs** gained nothing.
- **The draw at idle priority** was left out. It was never measured alone, and the draw has since shrunk to a quarter.

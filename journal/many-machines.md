# 4,000 members on many machines

## Questions

One machine with 32 cores holds about 2,000 agents, and its workers share memory. So it cannot answer these:

1. Do the samples per second and core hold from `workloads/500-members.toml` on 32 cores to `workloads/4000-members.toml` on 256? The targets are 3 steps/s and 70%.
2. What does the 8-bit visit give the reference workload on 256 cores? Release 0.3.0 reached 10 to 12 steps/s, and the target is 18.
3. Does the gap between complete steps stay within 3 s when a machine loses power or is cut off?

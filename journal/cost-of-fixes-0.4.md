# The cost of the fixes of release 0.4.0

`guildhall bench` ran the reference workload on 32 cores, alternating between release 0.3.0 and the fixes. All runs were valid.

| Commit | Steps per second | Seconds that the processors waited for their host |
| --- | --- | --- |
| 7f0f425 | 6.45, 6.57, 6.12 | 38, 56, 146 |
| a8df6d7 | 6.30, 7.20, 7.18 | 82, 3, 7 |

No cost is measurable. The two faster runs had the least contention, so they show no gain either. This workload has no protected
nodes and no pretrained model, so the costs on those paths are not measured.

# The cost of the fixes of release 0.4.0

`guildhall bench` ran on 32 cores, alternating between release 0.3.0 and the fixes. All runs were valid.

| Workload | Commit | Steps per second of 7f0f425 | With the fixes |
| --- | --- | --- | --- |
| Reference | a8df6d7 | 6.45, 6.57, 6.12 | 6.30, 7.20, 7.18 |
| Reference | 7c46d32 | 6.67, 7.42, 6.77 | 6.77, 6.70, 6.77 |
| Reference | 7ae5200 | 6.23, 7.35, 7.15 | 6.50, 7.20, 6.73 |
| Reference | 36167ba | 6.52, 7.02, 6.82 | 6.53, 6.33, 6.63 |
| Half protected | 7c46d32 | 2.17, 2.30, 2.23 | 1.53, 1.60, 1.65 |

The reference workload has no cost that these runs can resolve. The last median is 4% lower, and within the range of 7f0f425. **With half of 400 members protected, the rate is 28% lower**, probably because the custodian expands each update's noise.
That workload ran for 40 s with `rules.member_fraction = 0.3`. With the default fraction, vetoes left the protected members below their minimum group, and the runs of both releases were invalid.
A pretrained model was not measured.

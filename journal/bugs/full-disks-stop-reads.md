# Reads stopped when two disks were full

**Found by** the independent ledger tester (a model).

**Symptom.** Another file filled two of three disks, and reads failed within 30 s.

**Cause.** etcd writes a snapshot every 500 entries, and exits if that fails. Every read needs a majority of etcd members.

**Fix.** A replica holds 80 MB in an unnamed file, and releases it when less than 16 MB are free. That covers etcd's snapshots and one
rotation of its log. The step store cannot take the space, because it stops at `min_free_bytes`.

**Open.** A program that keeps writing takes the released space too. In one run with two such disks, reads failed after 17 s, and training resumed 3 s after the space was freed.
We built three prototypes, and kept none:

| Prototype | Result |
| --- | --- |
| Avoid allocations: a snapshot every 100,000 entries, and a preallocated database | Reads continued for the whole run of 20 minutes, though the next snapshot would end that. But with a log of 60,000 entries, a restarted replica did not rejoin within 120 s on three busy cores, instead of 3 s. Restarts are far more common than this fault. |
| Read from the surviving member alone | It was current in 12 of 12 trials without another fault. After a pause of 3 s it was stale in 6 of 6, by 19 to 60 acknowledged writes. |
| The same, but only if that member has applied the median of the three logs' last indexes | It answered in those 12 trials and refused in those 6. But the guard stopped the survivor for a recovery within 1.5 to 3.2 s in all 18. |

The last one would need a guard that keeps the survivor running, and a proof for each read that the other members are still stopped. It also fails if
all disks are full, or after a restart. A full fix would serve reads from the stopped members' logs, which is a second read protocol. Releasing the reserve in parts
does not help, because the other program takes each part before etcd does.

**Test.** `tests/ledger/etcd/test_disk_reserve.py`, whose last test shows the open case.

**Cost.** 80 MB of disk space per running replica.

# Two restores shared a ledger ID and their epochs

**Found by** the independent ledger, operator and backup testers (models).

**Symptom.** After one backup had been restored twice, a single disk from the first restore seeded the next etcd generation. That
rolled back steps, a veto and a settlement. Epochs recurred too, even between different backups: an API server that kept running
served the abandoned steps from its cache, and a custodian refused steps that it had already seen.

**Cause.** The ledger ID was a checksum of the initial keys, and the first epoch was derived from the backup. A recovery round also
started a member on a disk of another ledger, which deleted that disk's log.

**Fix.** Replicas are restored separately, so `restore` cannot choose a shared value. The first recovery round already needs every
replica, so it chooses a random ledger ID, and every replica stores it before the first member starts. A restored ledger's epoch
generation is the Unix time of that round. A replica checks the ID before it starts any member, and its step store waits for that check.

| Rejected | Reason |
| --- | --- |
| The seed alone chooses the ID | After an interrupted start, the other replicas look like those of a second restore. |
| A random epoch generation | A process that survives from an abandoned restore could have the higher epoch. It is only the fallback for a clock that is behind the backup. |
| The operator passes an ID to `restore` | The documented procedure would stop working, and a reused ID would bring the bug back. |

**Tests.** `tests/ledger/etcd/test_ledger_identity.py`. The guard simulation now models the assignment and its interruption.

**Cost.** Bootstrap format 2 and one more exchange at the first start. Epochs after a restore exceed 2^53. If a majority of the disks
return to their state before the first start, the ledger pauses, because a restore that omitted a replica leaves the same disks.

**Earlier releases.** Two ledgers that one of them restored from one backup still share their ID. A new ID at the upgrade was rejected, because a replica that misses that round would look foreign.
Instead, a log counts as damaged if an earlier release wrote it, although a replica has recorded a commit in that generation or an earlier one. Only 0.4.0 records commits, so such a log is of another history.
The first version paused instead. The independent reviewer (a model) showed that one deleted file, which marks a log as new, then blocked a recovery that must tolerate one damaged disk.
That costs one directory synchronization per member. It does not cover a disk that is attached at the first start after the upgrade, or an abandoned ledger that was upgraded too.

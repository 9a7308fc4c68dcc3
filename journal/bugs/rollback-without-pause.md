# A rollback beyond the tolerance lost entries without a pause

**Found by** a model that read the documents for known limits.

**Symptom.** If every disk that held an entry was old or damaged, the replicas recovered from an older log, and the API served a history without later vetoes.

**Cause.** The recovery compared only the logs, and an old log looks like one that is merely behind.

**Fix.** Three kinds of evidence now pause the ledger:

| Evidence | Effect |
| --- | --- |
| A reporting replica has recorded a later commit index, in memory or in a file outside `etcd/`. | The recovery waits. Nothing is overwritten, so the right disk still ends the pause. |
| A replica that missed the recovery has a commit index beyond the log that seeded it. | It keeps its log and writes a key that pauses the ledger. |
| A running process gets a lower revision than before from a majority of the members. | It writes the same key. |

With that key, no step begins and every API request gets 503. A backup still works and omits the key, so a restore with its review always ends the pause.
Appending the restore's event in place was rejected, because the epochs and caches of the lost history would stay valid.

The first version compared only generation numbers and indexes. The independent reviewer (a model) showed that old disks can choose a number again, and that the log of a
rolled-back generation, once it was longer, replaced the reattached current ones. A position now names the round and the seed of its generation.

**What remains.** If every disk is rolled back and every service process restarts, the state equals that after a power loss at the time of the
snapshot, from which the ledger must recover. No fix exists for that. The last two kinds of evidence act only at their first contact, and miss the loss if
the revision, or the seed of a further recovery, has caught up by then.

**Tests.** `tests/ledger/etcd/test_rollback.py` and `tests/e2e/test_disk_rollback.py`. The guard's simulation checks that tolerated faults cause no such pause.
`tests/known_issues/test_ledger.py` shows what remains.

**Cost.** Each replica makes two status requests and two unsynchronized writes per second. The start of a step reads one more key.

# One lost probe stopped every backup

**Found by** a developer (a model), by reading the repair code.

**Symptom.** Releases before 0.4.0 could lose a probe or validation set on every replica. No replica was then ready, so `down` and `ledger replace` refused, and backups failed.
A lost probe also prevented every model change.

**Cause.** The repair retried the copy without end, and readiness, backups and model changes all waited for it.

**Fix.** A replica whose peers all lack the asset lists it in its status and asks again every second. The asset still counts as a pending repair, but no longer against readiness.
A reader treats it as absent if every reachable replica lists it, so one stopped replica changes nothing. A backup completes without it, names it and exits with 1, and a restore warns.
A model change makes the skill outdated.

Exiting with 0 and a warning was rejected, because a script could then delete an older backup that holds the only copy.

The independent reviewer (a model) found two gaps. A replica that fetched the asset but could not write it still listed it as lost, so `ledger replace` accepted the only holder.
A lost pool and a lost held-out set each blocked the other's replacement. The asset now becomes an ordinary repair before the write, and a new held-out set is not compared with a lost pool if the held-out set is lost too.

**Test.** `tests/ledger/maintenance/test_lost_assets.py` and `tests/e2e/test_lost_probe.py`.

**Cost.** Every backup exits with 1 while the asset is lost, and an export with assets still fails. Replicas keep the list in memory, so after all have restarted, all must answer once.

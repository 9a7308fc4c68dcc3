# A deployment that was generated again could not be initialized

**Found by** a trial of the documented order for a custodian (by a model): generate, create the custodian from the service CA, generate with `--previous`, `host init`. That said "already initialized" on a host that never was.

**Cause.** `--previous` assumed a running ledger, and wrote no genesis file.

**Fix.** A host gets the genesis file that the previous directory of the same replicas still has. No new genesis is ever created, and a directory that was initialized or moved away passes on none.
The operator's copy of a running deployment can thus keep the file, as the first output always did; `host init` refuses a host that has data. The refusal now names both causes.

**Rejected.** Asking the ledger whether it exists: an unreachable one cannot be told from an absent one.

**Tests.** `test_deployment_that_is_generated_again_before_its_first_start_initializes_the_same_ledger`.

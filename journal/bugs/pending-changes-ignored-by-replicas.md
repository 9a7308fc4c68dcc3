# Replicas ignored changes that no step had embedded

**Found by** the independent testers of the ledger, the steps, access control, money and the operator's tools (models).

**Symptom.** A probe or validation pool that was uploaded during a pause never reached a new disk, so replacing the disks in turn
lost it. Uploading it again stored nothing. After two retention changes in one pause, deleted versions counted as damaged, and backups failed.

**Cause.** Repair and scrubbing listed the assets of the committed state only. Retention knew the committed policies and the
latest one, but not those between. The API returned early for an asset that the ledger already named.

**Fix.** The assets and policies of all pending events count, and `create_retention` is the one place that combines the policies.
An identical upload stores the asset again.

The same review found two related faults. The sweeper kept one position for all policies, so it left files behind after a longer `keep_latest`.
A model from before a restore counted as lost when a majority lacked it, although that majority could still be copying it.
Every replica must now have lacked it.

**Test.** `tests/ledger/replica/test_pending_changes.py`, `tests/api/test_repeated_uploads.py`, the sweeper's tests in
`tests/ledger/replica/test_server.py`, and `test_model_that_only_one_replica_can_read_is_served_and_never_expired`.

**Cost.** A repeated upload writes the asset to a majority. If a replica has been down since the others started, a model that
a restore lost gets 503 instead of 410.

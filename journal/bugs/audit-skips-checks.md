# The audit and the export ignored what no step had embedded

**Found by** the independent money tester (a model), with altered exports of local clusters. The ledger and operator testers also found the failed export.

**Symptoms.** The audit passed a settlement under another rule, and transfers of 200 times the revenue, half of them to a nonexistent member. It did not
report a restore during a pause. `--extends` passed steps that had moved from the earlier export's open month to the next one. An export omitted the best
version if that was older than `keep_latest`, and failed after two retention changes in one pause.

**Cause.** An export held only the events in records, and a pause can last for months. Without the pending ones, the audit could not know a month's rule,
the members or the restores, and it skipped those checks without saying so. The export computed retention in its own way.

**Fix.** The header has the pending events, and the audit replays them. It checks each payout's member, its restore and the month's total. What an older or a
treasurer's export cannot show is listed as unverified. `--extends` also requires the earlier pending events, and shares its treasury comparison with
backups. The export takes its retention from the replicas' function, and `--assets` includes those of pending events.

Release 0.2.0 let a restored ledger pay more than a month's revenue. For a ledger that was restored from such a backup, the audit lists the excess instead of failing for good.

**Tests.** `tests/accounting/test_audit_evidence.py`, and `test_export_has_the_best_version_and_follows_two_retention_changes_in_a_pause`.

**Cost.** The export's format version is 4.

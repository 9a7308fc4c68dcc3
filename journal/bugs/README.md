# Bugs

Each file describes one bug: who found it, its cause, the fix with its failed attempts, its test and its cost.
The [README](../../README.md#known-issues) lists those that are still open.

## Files and indexes

- [What a file said about its rows was ignored](annotations-ignored.md)
- [A backslash at the end of a text joined an ignored column to it](backslash-joins-ignored-column.md)
- [A compressed file that paused within a row kept that row split](compressed-row-stays-split.md)
- [Escapes of MySQL and Spark gave wrong texts](database-and-spark-escapes.md)
- [Two agents with one identity kept each other from training](duplicate-node.md)
- [A node's full disk made `proof verify` accuse an honest service](full-node-disk-accuses-service.md)
- [An ignored TSV column trained, and valid multi-line CSV was refused](ignored-column-trains.md)
- [After a second header, an ignored column trained as text](later-header-ignored.md)
- [A name with square brackets became a pattern, and unlisted files trained](literal-name-becomes-pattern.md)
- [Old indexes kept removed text, and an unmounted volume lost the row order](old-indexes-keep-removed-text.md)
- [Ordinary files and settings stopped a node](one-file-stops-node.md)
- [A pattern with ** hung on cycles of symbolic links](pattern-follows-link-cycles.md)
- [The preview ignored the unlabelled rows that a rule would omit](preview-ignores-blank-labels.md)
- [A truncated probe file uploaded a line of an ignored cell](probe-includes-ignored-cell.md)
- [A file in a share's recycle bin kept training](recycle-bin-trains.md)
- [Removed data was disclosed and trained on](removed-rows-train.md)
- [Rows kept their old task after their partition was renamed behind a link](renamed-partition-keeps-task.md)
- [Two nodes reset each other's index](shared-index.md)
- [A new size was reported after consent had been withdrawn](size-reported-after-withdrawn-consent.md)
- [A quotation mark before a comma split a record that Spark wrote](spark-quote-before-delimiter.md)
- [A file that ended within an ignored cell trained that cell's lines](truncated-cell-trains.md)
- [Unlabelled CSV rows after an unclosed quote wait](unclosed-csv-quote.md)
- [Files with an unreadable compression were left out without the cause](unreadable-compression-unnamed.md)
- [A valid save of the configuration was logged as an error](valid-save-reported-as-error.md)
- [`entry verify` ignored a copy of the index](verification-ignores-copied-index.md)

## Models and tokenizers

- [An API server with another tokenizer stored a wrong probe](api-tokenizer-unchecked.md)
- [The best version ignored rising losses of a trained model](best-version-ignores-rises.md)
- [Two rates of a custom dropout counted as the same code](custom-noise-identity.md)
- [A diverged model committed empty steps without a reason](diverged-model-kept-committing.md)
- [An upload got 422 while the API server could not download the tokenizer](hub-outage-blames-request.md)
- [During an outage of the model hub, uploads took every thread of an API server](hub-outage-holds-threads.md)
- [`mask_token_index` could be ignored](ignored-mask-option.md)
- [A protected node with a local copy of MiniLM never trained](local-minilm-never-trains.md)
- [`node update-model` overwrote a node's own settings](model-update-overwrites-settings.md)
- [Processes evaluated different functions of one model](models-with-hidden-inputs.md)
- [Catching up made the second moment negative](negative-second-moment.md)
- [A checkpoint could load as another model than its files describe](partial-checkpoints.md)
- [A tokenizer that was saved with BPE dropout gave random tokens](random-tokens.md)
- [A checkpoint could make transformers request a kernel](remote-kernels.md)
- [Processes with other model code decided verdicts](scorers-with-other-model-code.md)
- [The hashing tokenizer depended on the Python version](tokens-depend-on-python.md)
- [Dependencies had no bounds where the code relies on their internals](unbounded-dependencies.md)
- [Native code ran on unchecked shapes and from unchecked files](unchecked-native-code.md)
- [One member's update made the loss undefined, and the step repeated forever](undefined-loss-repeats-step.md)
- [A protected update or a sum made the loss undefined, and the step repeated forever](undefined-sum.md)
- [MPNet's masked samples had the wrong mask token](wrong-mask-token.md)

## Profiles, vetoes and keys

- [A confirmation covered a model that the member had not seen](confirmation-of-unseen-model.md)
- [Congestion aborts steps, and total limits can stall learning](congestion-and-total-limits.md)
- [Changing the default task bypassed `exclude_task`](default-task-bypasses-veto.md)
- [A delayed relaxation overrode rules that the member had applied again](delayed-relaxation-overrides-restated-rules.md)
- [A departed member could not add a veto or revoke a node](departed-member-cannot-restrict.md)
- [An expired token could discard a profile's totals](expired-token-discards-totals.md)
- [Profile version 0 was not found after an edit](first-profile-not-found.md)
- [Protected members with a long profile interval never trained](long-profile-intervals.md)
- [Gaps in member keys and proofs](member-key-review.md)
- [JSON rows without a label key bypassed the exclusion of the default task](omitted-label-bypasses-exclusion.md)
- [The operator can act for a member, and one veto can withhold a step](operator-acts-for-member.md)
- [Repeating a lost model change dropped a veto](restored-model-change-drops-veto.md)
- [A return to 0.1.0 skips the review after a restore](return-without-review.md)
- [`entry verify-month` counted skipped entries as verified](skipped-entries-count-as-verified.md)
- [Rows of an excluded default task trained as unlabelled text](unlabelled-rows-bypass-exclusion.md)

## Privacy and protected members

- [A returning replica sealed aborted steps](aborted-steps-sealed.md)
- [An entry's fingerprint shows which member used a known text](attribution-by-fingerprints.md)
- [One exclusion kept a sufficient group from ever training](exclusion-prevents-alignment.md)
- [The minimum group was decided in several places](minimum-group-disagreements.md)
- [A period made a protected node refuse every visit](period-exceeds-protected-rows.md)
- [The preflight did not check `custodian_key`](preflight-ignores-custodian.md)
- [The preflight of a refused agent of 0.3.0 passed](preflight-of-refused-agent.md)
- [One member's exclusion, period or small node withheld the other members' updates](starved-groups.md)
- [A run's model versions revealed the words of nodes that had not consented](words-in-model-versions.md)
- [A wrong sum from the custodian stopped all training](wrong-custodian-sum.md)

## Scores and pay

- [The audit and the export ignored what no step had embedded](audit-skips-checks.md)
- [Identifiers that pass through spreadsheets and banks](bank-identifiers.md)
- [The breakdown named causes that had not occurred](breakdown-names-false-causes.md)
- [An inflated, clipped update escaped most of its discount](clipped-update-escapes-discount.md)
- [A copy displaced the first reporter of a dataset](copy-displaces-first-reporter.md)
- [A copy that was enrolled at a model change displaced the original](copy-enrolled-at-model-change.md)
- [The decay of discounts lowered the median norm](decay-lowers-median-norm.md)
- [Honest members were discounted by 99% in the first steps](early-honest-discounts.md)
- [A delayed read of the standings got 410](expired-standings-read.md)
- [Breakdowns, statements and the dashboard gave false explanations](false-pay-explanations.md)
- [A full list of adjustments refused a revocation](full-adjustment-log.md)
- [New held-out samples let one member train alone](held-out-set-ends-majority.md)
- [Steps in which nobody could earn moved pay to newcomers](idle-steps-move-pay.md)
- [Pay rules that a restore had lost could not be adopted again](lost-pay-rules.md)
- [One member could be paid for training alone without end](member-trains-alone.md)
- [One visit could cause a norm discount](norm-discount-after-one-visit.md)
- [The pay limits overpay some strategies, and underpay some honest members](pay-limits-miss-cases.md)
- [Equal members' pay varied by chance](pay-varied-by-chance.md)
- [An honest protected newcomer lost most of its pay to the norm discount](protected-newcomer-discounted.md)
- [A protected member's random labels earn full pay after convergence](protected-random-labels-paid.md)
- [Reconciliation changed amounts after a restore](reconciliation-changes-amounts.md)
- [A new size or an interruption hid exact repeats](reordering-hides-repeats.md)
- [Revenues were read with the wrong decimals](revenue-decimals.md)
- [Rounding gave earlier members larger quotas](rounding-favors-earlier-members.md)
- [The gradient of a small subset exceeded the promised score error](score-error-of-small-subsets.md)
- [Large task weights exceeded the promised score error](score-error-with-task-weights.md)
- [A small node earned the quota of withdrawn data](small-node-earns-whole-quota.md)
- [A very small validation pool discounts correct labels](small-pool-discounts-labels.md)
- [A second node on the same file caused a discount for repeats](standby-node-is-discounted.md)
- [Honest unlabelled text was discounted beside protected members](text-compared-with-protected-norms.md)
- [A wrong payment file lowered a payout after a restore](wrong-payment-lowers-payout.md)

## Steps, workers and scheduling

- [Adding a worker stopped training](added-worker.md)
- [An agent never reconnected after the workers had moved](agent-forgets-moved-workers.md)
- [A newer agent was always late under an older service](agent-late-under-older-service.md)
- [Agents stayed on a worker that the leader could not reach](agents-stay-on-isolated-worker.md)
- [The audit accepted alternating schedules of expensive profiles](alternating-schedules.md)
- [Returning members lost their catch-up](catch-up-lost.md)
- [Some mistakes in a saved configuration ended the running agent](configuration-error-ends-agent.md)
- [Training converged without most members, and never resumed](convergence-without-members.md)
- [One cut link stopped training beside a healthy worker](cut-worker-links.md)
- [Visit deadlines never recovered from a wrong estimate](deadlines-never-recovered.md)
- [An idle worker displaced the one that trained](idle-worker-displaces-working-one.md)
- [A leader that reached only a worker without agents kept its lead](leader-without-agents.md)
- [A member whose round trip grows beyond a second is never visited](long-round-trips.md)
- [Moving all workers at once left the agents without an address](moving-all-workers-strands-agents.md)
- [The timeout of a few members ended the wait for all others](outage-timeout-of-few-members.md)
- [A period left members with exclusions or vetoes below their minimum group](period-ignores-rules.md)
- [A resumed etcd leader did not answer a client](resumed-leader-not-serving.md)
- [Retiring the original workers left one member in six without an address](retired-workers-strand-agents.md)
- [A resumption ran fewer than 200 steps](short-resumption.md)
- [A replica did not log a changed pause reason](unlogged-pause-reason.md)
- [Nearby members got periods, and a distant standby counted as slow](wrong-distances.md)

## Ledger and etcd

- [A replica at its storage limit kept growing](catch-up-ignored-storage-limit.md)
- [One cut etcd peer port blocked the healthy majority](cut-etcd-peer-port.md)
- [A service process kept the etcd connections of its busiest moment](etcd-connections-never-expire.md)
- [Damage in etcd's log passed as a torn write](etcd-log-damage.md)
- [A member's digest and a flipped bit passed as a later format](frames-misidentified.md)
- [The limit on waiting changes blocked its own remedy](full-control-log.md)
- [Reads stopped when two disks were full](full-disks-stop-reads.md)
- [An incomplete replica reported no pending repairs](incomplete-replica-reported-complete.md)
- [One lost probe stopped every backup](lost-assets-block-ledger.md)
- [A restored ledger needed every replica for a backup](lost-models-forgotten.md)
- [Too many members made settlement impossible](member-limit.md)
- [A replica with etcd 3.4 beside two with 3.5 replaced its member forever](mixed-etcd-series.md)
- [An older etcd made intact disks count as corrupt](older-etcd-reports-corruption.md)
- [Damaged copies of the open segment were not combined](open-segment-not-combined.md)
- [Replicas ignored changes that no step had embedded](pending-changes-ignored-by-replicas.md)
- [A repeated model change denied the reset that it had made](repeated-reset-misreported.md)
- [`ledger replace` discarded the evidence of a rollback](replace-discards-commit-position.md)
- [A replica counted as ready without its history or its etcd member](replica-readiness.md)
- [A rollback beyond the tolerance lost entries without a pause](rollback-without-pause.md)
- [Snapshots repeat a member's state outside its budget](snapshots-outside-budget.md)
- [A recovery never ended on starved CPUs](starved-recovery.md)
- [The status said "running" while a majority of the replicas hung](status-hides-hung-replicas.md)
- [Replicas whose disk writes hung were reported as ready](status-hides-hung-writes.md)

## Backups, restores and upgrades

- [Healthy replicas imported the history of a disk from before a restore](abandoned-history-imported.md)
- [A damaged model just before the latest one prevented any restore](damaged-recent-model-stops-restore.md)
- [One newer orchestrator made an older ledger unreadable](early-head-upgrade.md)
- [An export that failed midway did not say why](export-hides-lost-file.md)
- [A model that an earlier release had lost left the ledger never ready](models-lost-before-upgrade.md)
- [A deployment that was generated again could not be initialized](regenerated-host-has-no-genesis.md)
- [A restore omitted models that its backup held](restore-applies-later-retention.md)
- [Two restores shared a ledger ID and their epochs](restore-identity.md)
- [`down` skipped its quorum check beside replicas of another release](stop-check-ignores-other-release.md)
- [One late answer disabled the quorum check of `down`](stop-check-trusts-one-timeout.md)
- [Backups that reported success did not restore whole](unverified-backups.md)

## API, commands and credentials

- [Tests and the launcher assumed that a signal takes effect at once](asynchronous-signals.md)
- [The dashboard stayed blank after its files were refused](blank-dashboard.md)
- [`cluster up --name` waited three minutes for an API that could not answer](cluster-up-waits-for-stopped-api.md)
- [Operator commands reported success without doing what was asked](commands-without-effect.md)
- [Concurrent policy commands overwrote each other's keys](concurrent-policy-commands.md)
- [A delayed write without a ticket overrode a later decision](delayed-write-without-ticket.md)
- [A timed-out write overrode later ones](delayed-writes.md)
- [Many members' floods refused another member's only read](flood-refuses-only-read.md)
- [A repeated renewal left the original token valid](interrupted-renewal-keeps-token.md)
- [Some certificates and keys could not be replaced](irreplaceable-certificates.md)
- [`ledger status --json` did not say why a replica was unreachable](json-status-omits-cause.md)
- [Permitted uploads failed, and their retries used up the budget](large-uploads.md)
- [One long label froze every API server](long-label-freezes-api.md)
- [`deploy generate --new-authorities` was ignored without `--previous`](new-authorities-ignored.md)
- [An honest ledger failed the audit on an older Python](printable-text.md)
- [The client did not retry a proxy's 429](proxy-rate-limit-not-retried.md)
- [Reads waited seconds for one faulty etcd member](reads-wait-for-faulty-member.md)
- [Concurrent changes received each other's refusals](refusals-out-of-order.md)
- [A replaced certificate revoked its successor in a restored ledger](replaced-certificate-revokes-successor.md)
- [A write that a proxy resent took effect twice](resent-write.md)
- [A restore revived a replaced node](revived-certificate.md)
- [Revoked nodes counted toward a member's limit](revoked-nodes-fill-limit.md)
- [A revoked token settled a month](revoked-token-settles.md)
- [A replica of another release was reported only as unreachable](unreachable-hides-cause.md)
- [Writes without a ticket](writes-without-tickets.md)

## Tests and the benchmark

- [The offline experiments skipped every member](experiments-lack-consent.md)
- [Tests that failed by chance](intermittent-tests.md)
- [Tests that had become too loose](loosened-tests.md)
- [The lossless training test ignored discounts](lossless-test-discounts.md)
- [A test of the participation check depended on the warm-up's length](missed-visit-test-timing.md)
- [Tests that oversubscribed the machine](oversubscribed-tests.md)
- [Periods behind an overloaded proxy made runs invalid](periods-behind-an-overloaded-proxy.md)
- [The recomputation had no lower bound for a protected score](protected-scores-not-recomputed.md)
- [Regression seeds no longer replayed their faults](regression-seeds.md)

# Bugs

Each file describes one bug: who found it, its cause, the fix with its failed attempts, its test and its cost.
The [README](../../README.md#known-issues) lists those that are still open.

## Files and indexes

- [What a file said about its rows was ignored](annotations-ignored.md)
- [An ignored column trained after a header that resembled a row, or with R's row names](appended-header-resembles-row.md)
- [An ordinary appended row stopped its table](appended-row-stops-its-table.md)
- [Zeros ended an Arrow stream, and so did its first end marker](arrow-stream-ends-early.md)
- [A backslash at the end of a text joined an ignored column to it](backslash-joins-ignored-column.md)
- [A blank task overrode its directory's task](blank-task-overrides-directory.md)
- [Rows trained under a changed header until the next comparison](changed-header-trains-briefly.md)
- [A compressed file that paused within a row kept that row split](compressed-row-stays-split.md)
- [A CoNLL file with blank last cells was refused](conll-blank-last-cell.md)
- [A CoNLL file trained and uploaded its identifiers](conll-trains-identifiers.md)
- [A CoNLL file trained its parts of speech](conll-trains-word-classes.md)
- [A cut last cell trained once its file was idle](cut-last-cell-trains.md)
- [Escapes of MySQL and Spark gave wrong texts](database-and-spark-escapes.md)
- [Two agents with one identity kept each other from training](duplicate-node.md)
- [Rows that nobody had annotated trained as no entity](empty-list-of-unannotated-row.md)
- [The first row of a file without a header became its header](first-row-becomes-header.md)
- [Multi-hot lists trained the first two labels](flags-become-class-indexes.md)
- [An excluded task's flat export of Label Studio trained the default task](flat-export-changes-task.md)
- [A node's full disk made `proof verify` accuse an honest service](full-node-disk-accuses-service.md)
- [An ignored TSV column trained, and valid multi-line CSV was refused](ignored-column-trains.md)
- [A merge of the index filled the node's disk for good](index-merge-fills-disk.md)
- [Multi-label rows with one label trained another task](joined-labels-bypass-default.md)
- [Repeated lines of a text file counted as distinct rows](joined-lines-count-as-distinct.md)
- [Label Studio's file paths trained and were uploaded](label-studio-paths-train.md)
- [Annotations that a reviewer rejected trained](label-studio-rejected-review.md)
- [Label Studio's text answers trained as no entity](label-studio-textarea-trains.md)
- [After a second header, an ignored column trained as text](later-header-ignored.md)
- [Leading spaces in a CSV cell moved its spans](leading-spaces-shift-spans.md)
- [A name with square brackets became a pattern, and unlisted files trained](literal-name-becomes-pattern.md)
- [Each new size disconnected a node with many files for a whole listing](new-size-disconnects-node.md)
- [`node data` said that a valid file had no examples](node-data-before-first-start.md)
- [Old indexes kept removed text, and an unmounted volume lost the row order](old-indexes-keep-removed-text.md)
- [Ordinary files and settings stopped a node](one-file-stops-node.md)
- [Documents without a line break, and nested entities, were refused](ordinary-documents-refused.md)
- [A label that Prodigy's annotator had overruled trained](overruled-label-trains.md)
- [A Parquet file with long rows exhausted the indexer's memory](parquet-books-exhaust-memory.md)
- [A pattern with ** hung on cycles of symbolic links](pattern-follows-link-cycles.md)
- [The preview ignored the unlabelled rows that a rule would omit](preview-ignores-blank-labels.md)
- [A truncated probe file uploaded a line of an ignored cell](probe-includes-ignored-cell.md)
- [Incomplete entities trained from three of Prodigy's interfaces](prodigy-interfaces-without-entities.md)
- [Prodigy's rows without entities trained the language model](prodigy-omits-spans.md)
- [A file in a share's recycle bin kept training](recycle-bin-trains.md)
- [A choice for one span became the label of its text](region-choice-labels-text.md)
- [Prodigy's rejected spans trained as entities](rejected-spans-train.md)
- [Removed data was disclosed and trained on](removed-rows-train.md)
- [Rows kept their old task after their partition was renamed behind a link](renamed-partition-keeps-task.md)
- [Deleted rows trained after `save_to_disk`](resaved-dataset-trains-deleted-rows.md)
- [A cell with the word Translation made its row the header](row-becomes-header.md)
- [Two exports with the same number of shards both trained](shards-with-different-hashes.md)
- [Two nodes reset each other's index](shared-index.md)
- [A new size was reported after consent had been withdrawn](size-reported-after-withdrawn-consent.md)
- [A quotation mark before a comma split a record that Spark wrote](spark-quote-before-delimiter.md)
- [Deleted rows trained after splits were saved again as one dataset](splits-saved-again-as-one-dataset.md)
- [Deleted rows trained from moved table files, or from a directory named Trash](table-files-without-metadata.md)
- [An earlier index of plain text could make an original count as the copy](text-index-lacks-source-digest.md)
- [One title line let labelled lines train past an exclusion](title-hides-tabs-from-exclusion.md)
- [Inline codes of TMX joined or divided words](tmx-codes-change-words.md)
- [A file that ended within an ignored cell trained that cell's lines](truncated-cell-trains.md)
- [Unlabelled CSV rows after an unclosed quote wait](unclosed-csv-quote.md)
- [Files with an unreadable compression were left out without the cause](unreadable-compression-unnamed.md)
- [A valid save of the configuration was logged as an error](valid-save-reported-as-error.md)
- [`entry verify` ignored a copy of the index](verification-ignores-copied-index.md)

## Models and tokenizers

- [An API server with another tokenizer stored a wrong probe](api-tokenizer-unchecked.md)
- [The best version ignored rising losses of a trained model](best-version-ignores-rises.md)
- [Constant scores had a correlation](constant-scores-correlate.md)
- [Two rates of a custom dropout counted as the same code](custom-noise-identity.md)
- [A diverged model committed empty steps without a reason](diverged-model-kept-committing.md)
- [A model with a list as `eos_token_id` could not be exported](export-crashes-for-token-list.md)
- [Another account could not read an export's weights, and the adapter queried the hub](export-files-unreadable.md)
- [An export cut long texts and divided words differently](export-ignores-long-texts.md)
- [transformers 4 lost an export's `rope_theta`](export-misread-by-transformers-4.md)
- [An upload got 422 while the API server could not download the tokenizer](hub-outage-blames-request.md)
- [During an outage of the model hub, uploads took every thread of an API server](hub-outage-holds-threads.md)
- [`mask_token_index` could be ignored](ignored-mask-option.md)
- [A protected node with a local copy of MiniLM never trained](local-minilm-never-trains.md)
- [`node update-model` overwrote a node's own settings](model-update-overwrites-settings.md)
- [Processes evaluated different functions of one model](models-with-hidden-inputs.md)
- [Catching up made the second moment negative](negative-second-moment.md)
- [A checkpoint could load as another model than its files describe](partial-checkpoints.md)
- [A validation pool could lack unlabelled text](pool-without-text.md)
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
- [A first enrollment registered the keys of another cooperative](enrollment-reuses-other-keys.md)
- [An expired token could discard a profile's totals](expired-token-discards-totals.md)
- [A failed enrollment deleted the keys that it had registered](failed-enrollment-deletes-keys.md)
- [Profile version 0 was not found after an edit](first-profile-not-found.md)
- [Protected members with a long profile interval never trained](long-profile-intervals.md)
- [Gaps in member keys and proofs](member-key-review.md)
- [JSON rows without a label key bypassed the exclusion of the default task](omitted-label-bypasses-exclusion.md)
- [The operator can act for a member, and one veto can withhold a step](operator-acts-for-member.md)
- [The unmodified operator could remove the vetoes of a member without keys](operator-removes-keyless-vetoes.md)
- [The preflight passed for a node that refused every visit](preflight-ignores-pinned-profile.md)
- [An honest probe failed after `sequence_length` changed](probe-fails-after-model-change.md)
- [A refused `key rotate` took effect with the next signature](refused-rotation-takes-effect.md)
- [A related task became a score for a skill without a task](related-task-scores-the-skill.md)
- [Repeating a lost model change dropped a veto](restored-model-change-drops-veto.md)
- [A return to 0.1.0 skips the review after a restore](return-without-review.md)
- [The rule editor kept the older skill, dropped drafts and misreported keys and leaks](rule-editor-faults.md)
- [One member's skill name blocked and informed the others](skill-names-are-global.md)
- [`entry verify-month` counted skipped entries as verified](skipped-entries-count-as-verified.md)
- [A trial reported 0% for a rule that ends all training, or figures that disagreed](trial-figures.md)
- [Rows of an excluded default task trained as unlabelled text](unlabelled-rows-bypass-exclusion.md)
- [A key problem or a full profile delayed a veto](veto-waits-for-key-or-limit.md)
- [One worker's wrong clock stopped a trial that was still reported as running](wrong-clock-freezes-trials.md)

## Privacy and protected members

- [A returning replica sealed aborted steps](aborted-steps-sealed.md)
- [A consent setting at the end of `agent.toml` was accepted and ignored](appended-consent-is-ignored.md)
- [An entry's fingerprint shows which member used a known text](attribution-by-fingerprints.md)
- [One exclusion kept a sufficient group from ever training](exclusion-prevents-alignment.md)
- [A removed member kept downloading every new model version](former-member-downloads-models.md)
- [A modified protected node could exceed the norm limit in every step](inflated-shares-pass.md)
- [`min_member_count` counted members that hide no word](member-count-includes-silent-members.md)
- [The minimum group was decided in several places](minimum-group-disagreements.md)
- [A period made a protected node refuse every visit](period-exceeds-protected-rows.md)
- [The preflight did not check `custodian_key`](preflight-ignores-custodian.md)
- [The preflight of a refused agent of 0.3.0 passed](preflight-of-refused-agent.md)
- [One member's exclusion, period or small node withheld the other members' updates](starved-groups.md)
- [A treasurer could derive each update's norm and label product](treasurer-derives-update-measurements.md)
- [A run's model versions revealed the words of nodes that had not consented](words-in-model-versions.md)
- [A wrong sum from the custodian stopped all training](wrong-custodian-sum.md)

## Scores and pay

- [The advice to remove excluded rows recovered almost nothing](advice-to-remove-excluded-rows.md)
- [The audit and the export ignored what no step had embedded](audit-skips-checks.md)
- [Identifiers that pass through spreadsheets and banks](bank-identifiers.md)
- [The breakdown charged for an unverified size that had cost nothing](breakdown-blamed-unverified-size.md)
- [The breakdown named causes that had not occurred](breakdown-names-false-causes.md)
- [A modified older node could void another member's dataset](claimed-dataset-voids-owner.md)
- [An inflated, clipped update escaped most of its discount](clipped-update-escapes-discount.md)
- [A copy displaced the first reporter of a dataset](copy-displaces-first-reporter.md)
- [A copy that was enrolled at a model change displaced the original](copy-enrolled-at-model-change.md)
- [A member that had corrected its labels earned nothing](corrected-labels-earned-nothing.md)
- [The decay of discounts lowered the median norm](decay-lowers-median-norm.md)
- [One step moved 29% of the revenue after a dominant member left](departure-moved-revenue-in-one-step.md)
- [A member that was admitted earlier earned a third of an identical one's pay](early-admission-lowered-pay.md)
- [Honest members were discounted by 99% in the first steps](early-honest-discounts.md)
- [Training that the operator had excluded was paid in later months](excluded-training-paid-later.md)
- [A delayed read of the standings got 410](expired-standings-read.md)
- [Breakdowns, statements and the dashboard gave false explanations](false-pay-explanations.md)
- [Filled-in forms were discounted as repeats](forms-count-as-repeats.md)
- [A discount that costs nothing was listed as a limit on earnings](free-discount-shown-as-limit.md)
- [A full list of adjustments refused a revocation](full-adjustment-log.md)
- [New held-out samples let one member train alone](held-out-set-ends-majority.md)
- [Steps in which nobody could earn moved pay to newcomers](idle-steps-move-pay.md)
- [Equal members with a profile interval were paid by their index](interval-paid-by-index.md)
- [The manual said to record rows, but a limit counts samples](limit-recorded-in-rows.md)
- [A long period cost pay in a step that clipped every update](long-period-underpaid.md)
- [Long samples lowered a member's pay](long-samples-lower-quota.md)
- [Pay rules that a restore had lost could not be adopted again](lost-pay-rules.md)
- [One member could be paid for training alone without end](member-trains-alone.md)
- [The honest members of a minority's task were underpaid](minority-task-underpaid.md)
- [Noisy scores still separated equal members](noisy-scores-separated-equal-members.md)
- [One visit could cause a norm discount](norm-discount-after-one-visit.md)
- [Other distant members' vetoes lowered a distant member's pay](others-vetoes-lowered-distant-pay.md)
- [An outage changed the ratio of two online members' pay](outage-changed-online-members-ratio.md)
- [The member that stayed online in an outage earned less than the others](outage-underpaid-online-member.md)
- [An overfitted model paid one of two honest members nothing](overfitting-pays-one-member.md)
- [Partly wrong labels were paid, and a joiner's new labels were discounted](partly-wrong-labels-paid.md)
- [A paused month ignored the pay rules in force](paused-month-ignored-pay-rules.md)
- [The pay limits overpay some strategies, and underpay some honest members](pay-limits-miss-cases.md)
- [Lengths and tasks could not be recorded for 400 members](pay-rules-limit-members.md)
- [Equal members' pay varied by chance](pay-varied-by-chance.md)
- [An honest protected newcomer lost most of its pay to the norm discount](protected-newcomer-discounted.md)
- [A protected member's random labels earn full pay after convergence](protected-random-labels-paid.md)
- [Reconciliation changed amounts after a restore](reconciliation-changes-amounts.md)
- [A new size or an interruption hid exact repeats](reordering-hides-repeats.md)
- [Revenues were read with the wrong decimals](revenue-decimals.md)
- [Rounding gave earlier members larger quotas](rounding-favors-earlier-members.md)
- [The gradient of a small subset exceeded the promised score error](score-error-of-small-subsets.md)
- [Large task weights exceeded the promised score error](score-error-with-task-weights.md)
- [A small dataset's discount counted as evidence against its labels](size-discount-counted-as-evidence.md)
- [The honest members of a slow task were suspected](slow-task-suspected.md)
- [A small node earned the quota of withdrawn data](small-node-earns-whole-quota.md)
- [A very small validation pool discounts correct labels](small-pool-discounts-labels.md)
- [A small quota was paid as better data](small-quota-paid-as-better-data.md)
- [A task's only member was paid for noise](sole-member-paid-for-noise.md)
- [A second node on the same file caused a discount for repeats](standby-node-is-discounted.md)
- [A statement called a skill an excluded task](statement-calls-skill-a-task.md)
- [Stopping a node cleared its task of random labels](stopping-cleared-random-task.md)
- [Honest unlabelled text was discounted beside protected members](text-compared-with-protected-norms.md)
- [One of three members gained 40% by training alone](training-alone-gained-pay.md)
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
- [A custodian outage that began within a step left no backlog](custodian-outage-left-no-backlog.md)
- [One cut link stopped training beside a healthy worker](cut-worker-links.md)
- [Visit deadlines never recovered from a wrong estimate](deadlines-never-recovered.md)
- [Members with `min_member_count` and a large probe never trained](demanding-members-never-met.md)
- [Members stayed skipped for 20 s after a partition had healed](healed-partition-keeps-skipping.md)
- [An idle worker displaced the one that trained](idle-worker-displaces-working-one.md)
- [A member's visits shrank or grew with other members' periods](interval-locked-with-periods.md)
- [A leader that reached only a worker without agents kept its lead](leader-without-agents.md)
- [A member whose round trip grows beyond a second is never visited](long-round-trips.md)
- [A member missed steps long after its round trip had grown](longer-route-skips-member.md)
- [One member with packet loss stalled every step, and barely trained](lossy-member-stalls-steps.md)
- [Moving all workers at once left the agents without an address](moving-all-workers-strands-agents.md)
- [Others' periods made a norm rule veto 80% of a member's samples](norm-rule-vetoed-for-others-periods.md)
- [The timeout of a few members ended the wait for all others](outage-timeout-of-few-members.md)
- [A change of period changed the member's node](period-change-changes-node.md)
- [A period left members with exclusions or vetoes below their minimum group](period-ignores-rules.md)
- [A resumed etcd leader did not answer a client](resumed-leader-not-serving.md)
- [Retiring the original workers left one member in six without an address](retired-workers-strand-agents.md)
- [A member that returned from a pause did not resume converged training](returned-member-does-not-resume.md)
- [Saving `agent.toml` during a pause ended the agent](saved-config-crashes-agent.md)
- [A resumption ran fewer than 200 steps](short-resumption.md)
- [A node on a slow link or a slow disk never trained](slow-link-never-gets-model.md)
- [The largest members of a small protected cooperative never caught up](small-cooperative-never-caught-up.md)
- [One member's stalling disk stalled all steps for most of the time](stalling-disk-stalls-steps.md)
- [An unexpected error in an upload stopped all commits](unexpected-upload-error-stops-commits.md)
- [A replica did not log a changed pause reason](unlogged-pause-reason.md)
- [Nearby members got periods, and a distant standby counted as slow](wrong-distances.md)

## Ledger and etcd

- [A replica at its storage limit kept growing](catch-up-ignored-storage-limit.md)
- [One cut etcd peer port blocked the healthy majority](cut-etcd-peer-port.md)
- [A delayed upload replaced the validation pool of a later model change](delayed-upload-overrides-model-change.md)
- [A healthy distant replica never became ready while training was fast](distant-replica-never-ready.md)
- [One member's edits made every model change fail](edits-fail-model-change.md)
- [A service process kept the etcd connections of its busiest moment](etcd-connections-never-expire.md)
- [Damage in etcd's log passed as a torn write](etcd-log-damage.md)
- [A member's digest and a flipped bit passed as a later format](frames-misidentified.md)
- [The limit on waiting changes blocked its own remedy](full-control-log.md)
- [Reads stopped when two disks were full](full-disks-stop-reads.md)
- [One failure during a change from three replicas to five stopped the ledger](growth-stops-ledger.md)
- [An incomplete replica reported no pending repairs](incomplete-replica-reported-complete.md)
- [Above 16 MiB of control state, every snapshot delta held the excess](large-control-state-loses-delta.md)
- [A change to a large model lost every epoch to an orchestrator](large-model-change-loses-epoch.md)
- [One lost probe stopped every backup](lost-assets-block-ledger.md)
- [A ledger that lacked one old model could never replace a lost machine](lost-model-blocks-replacement.md)
- [A restored ledger needed every replica for a backup](lost-models-forgotten.md)
- [Too many members made settlement impossible](member-limit.md)
- [A replica with etcd 3.4 beside two with 3.5 replaced its member forever](mixed-etcd-series.md)
- [An older etcd made intact disks count as corrupt](older-etcd-reports-corruption.md)
- [Damaged copies of the open segment were not combined](open-segment-not-combined.md)
- [Replicas ignored changes that no step had embedded](pending-changes-ignored-by-replicas.md)
- [A repeated model change denied the reset that it had made](repeated-reset-misreported.md)
- [`ledger replace` discarded the evidence of a rollback](replace-discards-commit-position.md)
- [A replica counted as ready without its history or its etcd member](replica-readiness.md)
- [A regenerated deployment gave one name to two machines](reused-process-names.md)
- [A rollback beyond the tolerance lost entries without a pause](rollback-without-pause.md)
- [Snapshots repeat a member's state outside its budget](snapshots-outside-budget.md)
- [A recovery never ended on starved CPUs](starved-recovery.md)
- [The status said "running" while a majority of the replicas hung](status-hides-hung-replicas.md)
- [Replicas whose disk writes hung were reported as ready](status-hides-hung-writes.md)
- [A replica was "ready", but never counted for a commit again](superseded-replica-never-counts.md)
- [During an unfinished change of the replicas, the month did not end](unfinished-change-keeps-month-open.md)

## Backups, restores and upgrades

- [Healthy replicas imported the history of a disk from before a restore](abandoned-history-imported.md)
- [Backups stopped working as payouts accumulated](backup-outgrows-one-transaction.md)
- [A backup that lacked a settlement's file could not be restored](backup-without-settlement-file.md)
- [The manual's custodian set-up could not work](custodian-setup-uses-other-authority.md)
- [A damaged model just before the latest one prevented any restore](damaged-recent-model-stops-restore.md)
- [One newer orchestrator made an older ledger unreadable](early-head-upgrade.md)
- [An export that failed midway did not say why](export-hides-lost-file.md)
- [After going back to an earlier release, a paid month was due again](going-back-refuses-payments.md)
- [A model that an earlier release had lost left the ledger never ready](models-lost-before-upgrade.md)
- [The printed procedure for new authorities stopped the ledger after a lost machine](new-authorities-with-other-replicas.md)
- [A deployment that was generated again could not be initialized](regenerated-host-has-no-genesis.md)
- [A restore omitted models that its backup held](restore-applies-later-retention.md)
- [Two restores shared a ledger ID and their epochs](restore-identity.md)
- [A restore revived a removed webhook](restore-revives-webhook.md)
- [`restore reinstate --all` failed with more than 8,192 tokens](review-exceeds-request-limit.md)
- [`down` skipped its quorum check beside replicas of another release](stop-check-ignores-other-release.md)
- [One late answer disabled the quorum check of `down`](stop-check-trusts-one-timeout.md)
- [Backups that reported success did not restore whole](unverified-backups.md)

## API, commands and credentials

- [Tests and the launcher assumed that a signal takes effect at once](asynchronous-signals.md)
- [A starting auditor held the whole ledger in memory](auditor-holds-whole-ledger.md)
- [The dashboard stayed blank after its files were refused](blank-dashboard.md)
- [`cluster up --name` waited three minutes for an API that could not answer](cluster-up-waits-for-stopped-api.md)
- [Operator commands reported success without doing what was asked](commands-without-effect.md)
- [Concurrent policy commands overwrote each other's keys](concurrent-policy-commands.md)
- [The dashboard uploaded a span's comment](dashboard-uploads-nested-keys.md)
- [A delayed write without a ticket overrode a later decision](delayed-write-without-ticket.md)
- [A timed-out write overrode later ones](delayed-writes.md)
- [Permitted versions of msgspec and typer did not work, and the manual excluded the installed etcd](dependencies-without-lower-bound.md)
- [The client reported 401 for enrollments that took effect](enrollment-reported-as-refused.md)
- [`explain` and the dashboard denied skips that had ended](explain-denies-ended-skips.md)
- [One stoppage sent several `node.stopped` events, and a readmission sent one for a healthy node](false-stoppage-events.md)
- [Many members' floods refused another member's only read](flood-refuses-only-read.md)
- [Under a supervisor, `host restart` and `host down` succeeded and did nothing](host-commands-ignore-supervisor.md)
- [A repeated renewal left the original token valid](interrupted-renewal-keeps-token.md)
- [Some certificates and keys could not be replaced](irreplaceable-certificates.md)
- [`ledger status --json` did not say why a replica was unreachable](json-status-omits-cause.md)
- [Permitted uploads failed, and their retries used up the budget](large-uploads.md)
- [One long label froze every API server](long-label-freezes-api.md)
- [Commands printed another version's loss](loss-of-another-version.md)
- [One member could prevent every cosignature](member-prevents-cosignatures.md)
- [`deploy generate --new-authorities` was ignored without `--previous`](new-authorities-ignored.md)
- [A node's power loss or old disk made `proof verify` accuse an honest service](node-log-gap-accuses-service.md)
- [A write of the pay rules made an API server lose every settlement, and then exit](pay-rules-hide-settlements.md)
- [An honest ledger failed the audit on an older Python](printable-text.md)
- [After a restore, proofs named too few lost steps](proof-misstates-lost-steps.md)
- [The client did not retry a proxy's 429](proxy-rate-limit-not-retried.md)
- [Reads waited seconds for one faulty etcd member](reads-wait-for-faulty-member.md)
- [A genuine receipt failed, and an altered one passed](receipts-misjudged.md)
- [Concurrent changes received each other's refusals](refusals-out-of-order.md)
- [After `token renew`, the auditor neither cosigned nor exited](renewed-token-stops-auditor.md)
- [A replaced certificate revoked its successor in a restored ledger](replaced-certificate-revokes-successor.md)
- [A replaced held-out set looked like a worse model](replaced-held-out-set-looks-worse.md)
- [A write that a proxy resent took effect twice](resent-write.md)
- [A restarted auditor cosigned a second settlement of one month](restarted-auditor-cosigns-second-settlement.md)
- [The retry of a completed write took effect again](retry-takes-effect-twice.md)
- [A restore revived a replaced node](revived-certificate.md)
- [Revoked nodes counted toward a member's limit](revoked-nodes-fill-limit.md)
- [A revoked token settled a month](revoked-token-settles.md)
- [A stopping API server answered a running request with a plain-text 500](stopping-server-answers-500.md)
- [`token renew` as root locked the token file's owner out](token-renewal-changes-owner.md)
- [A trailing slash turned a veto into an empty success](trailing-slash-drops-veto.md)
- [A replica of another release was reported only as unreachable](unreachable-hides-cause.md)
- [The address check misjudged NAT64, 6to4 and site-local addresses](webhook-embedded-addresses.md)
- [A filtered first address blocked every webhook](webhook-first-address-blocks.md)
- [A long reply header made a delivered event repeat](webhook-large-reply-header.md)
- [`verify_request` refused the content of the secret file](webhook-secret-file-refused.md)
- [A webhook went to a changed URL](webhook-url-normalized.md)
- [Writes without a ticket](writes-without-tickets.md)

## Tests and the benchmark

- [The offline experiments skipped every member](experiments-lack-consent.md)
- [Tests that failed by chance](intermittent-tests.md)
- [Tests that had become too loose](loosened-tests.md)
- [The lossless training test ignored discounts](lossless-test-discounts.md)
- [A test of the participation check depended on the warm-up's length](missed-visit-test-timing.md)
- [Tests that oversubscribed the machine](oversubscribed-tests.md)
- [Periods behind an overloaded proxy made runs invalid](periods-behind-an-overloaded-proxy.md)
- [The simulator reported an applied update that breaks projected rules](projected-share-on-rounding-boundary.md)
- [The recomputation had no lower bound for a protected score](protected-scores-not-recomputed.md)
- [Regression seeds no longer replayed their faults](regression-seeds.md)

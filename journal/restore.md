# A restore that overrides nothing silently

## Problem

After a backup, a member set `deny_all`, a token was revoked and a payout was marked as paid. The restored ledger applied 101
of that member's updates in 20 s, accepted the token and exported the payout again. The manual only asked the operator to check first.

## Options

Only the last was built; the others were rejected by analysis.

| Option | Assessment |
| --- | --- |
| Start paused | One operator command would override 400 members' vetoes, and tokens work during a pause. |
| Replay later events from damaged disks, agents or exports | A restore is for when those are lost. No source can prove that it is complete. |
| Revoke every credential | Safe, but 2,000 nodes would enroll again by hand. It remains possible, one credential at a time. |
| **One event that suspends everything** | Each party ends the suspension of what only it can know. The control state is the only mechanism, so replicas and the audit enforce it. |

## Details that the first design missed

- **An old operator token cannot authorize the review**, because it may be the revoked one. The operator's service certificate issues a new one.
- **`restore` appends the event, not `backup`**, so backups of earlier releases are covered. It must be deterministic: replicas compare their initial keys.
- **An edit is no confirmation.** A program that reads the restored rules and adds one would drop the lost veto.
- **A member admitted after the backup looks new**, with an empty profile. Every later admission therefore needs a confirmation.
- **A removed member still gets a token** for its payouts, so reviewing tokens alone would let it train. Membership has its own flag.
- **A lost settlement may not be reproducible**, since its steps are lost too. Storing the paid amounts as the settlement would
  break the audit. The ledger settles from its entries, and stores each differing transfer beside the payout.
- **The server refuses the payout list**, not only the command its export, so that older clients cannot pay twice either.

## Models that the backup lacks

The replicas go on deleting while a backup copies, so it can lack versions that the policy keeps at the backup's head. With
`keep_latest = 20` and 16 steps during the copy, 16 versions were missing. The restored replicas took them for damage, which
no peer could repair, and every export and backup failed. A damaged old model in the backup had the same effect.

| Option | Result |
| --- | --- |
| List the missing versions in `LedgerRestored` | Two copies of a backup with different damage would start etcd with different keys. It cannot help a ledger that is already restored. |
| A marker file on each replica | A replaced replica loses it, unless repair copies it too. |
| **A version before the restore is expired if no replica that answers has it, and a majority answers** | Chosen. It stores nothing. A replica that has the file still serves it, and the scrubber copies it to the others. |

## A backup from before a model change

Workers refuse a ledger with another model, so nothing trained after such a restore. `ledger restore` now writes the backup's
model to its host directory. It compares digests, because a host may name its own tokenizer directory. Letting workers take
the model from the ledger would cover other hosts too, but the configuration is what decides which code a host runs.

## The design in release 0.5.0

### Back up

Training continues meanwhile. Repeating the command copies only what is new, and an interrupted run leaves the previous
backup usable. Before it reports success, the command reads every file that a restore needs, and copies damaged ones again.
It deletes no older files, so start a new directory from time to time. A backup holds the
validation set and members' probes, so protect it like a replica. Back up the host and `admin` directories separately.

If neither the backup nor any replica has a [probe or validation set](replica-repair.md#automatic-repair), the command writes a backup that can be restored without it, names the file and exits with 1.

The command refuses a directory that holds a step, a change, a month end, an adjustment, a settlement or a payout that the ledger lacks,
and leaves it unchanged. That happens after the restore of an older backup.

### What a restore suspends

Restore only when the replicas [cannot recover](../docs/operations.md#recovery): **everything after the backup is lost**. Use the same backup on every replica.

Each restore starts a new history, even from the same backup, and the next [signed checkpoint](../docs/audit.md#when-a-check-fails) announces it to the members. A replica whose disk is from before the restore is refused, and keeps its data until you run `ledger replace`.

If a record, an asset, the latest model or the latest optimizer checkpoint in the backup is damaged, `restore` stops and leaves the replica's directory empty. If an older model is damaged, or the backup was [written without](#back-up) a probe or validation set, it only warns.
That model then counts as expired. If it is among the up to 7 versions since that checkpoint, the optimizer's running average omits the steps to and from it.

The restored ledger cannot know which tokens were revoked, which vetoes were added or which payments were made after the backup. It therefore suspends all
of the following until the responsible person has checked them:

| Suspended | Effect | Until |
| --- | --- | --- |
| Tokens | HTTP 401; enrollment tokens are revoked | the operator reinstates each |
| Memberships and node certificates | Workers refuse the nodes; entries are skipped as `unreviewed` | the operator reinstates the member |
| Profiles | Entries are skipped as `unconfirmed` | the member confirms |
| Settlements and payouts: lists, requests, exports and `mark-paid` | HTTP 409 | the treasurer reconciles |
| Training | No step begins, so a month that was settled after the backup gains none | the treasurer reconciles |

### Operator: review

Your own token is suspended too, so first issue a new one with the operator's certificate. Ask the members, the treasurer and the auditor what they have revoked since the backup, and revoke it again.
Repeat your own changes too, such as removals, size limits, policies, pay rules, adjustments (`guildhall month adjust`) and a pause. Then reinstate the rest, either with `--all` or one at a time with `--member` and `--token`.
No month ends by the clock until the treasurer has reconciled, and `pay adopt` applies from the month after the open one. If you adopted rules in a later month than the backup's, let the treasurer first run `guildhall month end` up to that month.

A token that was issued or renewed after the backup is lost, so revoke the one that it replaced and issue a new one.
A member that had left at the backup needs the review too if it is admitted again.

If you [changed the model](../docs/models.md#change-the-model) after the backup, `restore` has returned the workers and agents of its host
directory to the backup's model. Once the treasurer has reconciled, repeat `guildhall model change`, so that members' updated nodes are accepted again. On a
deployment, the other hosts still have the newer model, so you must run that command even if you want to keep the backup's model. In that case, give it the earlier cooperative file.
Once a ledger has been restored, a model change that adds a task or a label withholds every member until it confirms, because a lost rule may have named it.

Nodes that were enrolled, replaced or renewed after the backup must enroll again. As soon as such a node connects, the service revokes its earlier certificates.
Members that joined after the backup must be admitted again. Every member that is admitted after a restore must confirm its profile once.

### Treasurer: reconcile

Record again what you settled or paid after the backup, so that nobody is paid twice.

1. For each month that you settled after the backup, write a line with its revenue, such as `2027-01=12,500.00`, to `settled.txt`. If that month is open again, end it with `guildhall month end`.
2. Collect the files from `payout export` that the bank has executed, and fill in their `payment_reference` column.
3. Run the commands below. If there is nothing to record, omit `--settled-file` and `--payments`.

Without `--yes`, `--settled 2027-01=12,500.00` can replace the file.

The command computes each lost settlement again, and only the payments can show that its amounts are the same. If they do not cover a month's whole revenue,
compare `guildhall month preview` with your records, and add `--accept-differences`.

A month that lost no step accepts no other amounts. If the restore lost some of a month's steps, that month's amounts can differ from those that you paid. The command then records nothing, unless you add
`--accept-differences`. With that option, it marks the payouts as paid, stores what the bank transferred as `transferred_cents`, and lists the
differences. You must resolve those with the members yourself. A month never pays more than its revenue. If the transfers leave too little
for the unpaid members, `payout export` divides the rest among them in proportion to their settled amounts. Transfers
that exceed the revenue are refused.

If you omitted a lost settlement and have settled its month again, run the command again with that month's revenue. Without the revenue, payments of other amounts are refused.

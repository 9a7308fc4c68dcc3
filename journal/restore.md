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

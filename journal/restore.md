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

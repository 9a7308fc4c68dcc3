# Amounts that nothing changes silently

## Decimal places

Each process asked its own Babel. 12500 HUF, settled with Babel 2.17, showed as 1250000 HUF with 2.19. Across 2.7.0, 2.8.1
and the last release of each minor version from 2.9 to 2.19, only four currencies differ, all in 2.19: COP, HUF and IDR went from 2 places to 0, and RSD from 0 to 2.
Versions 2.5.3 and 2.6.0 do not import on Python 3.11.

| Option | Assessment |
| --- | --- |
| Pin Babel | It cannot tell what an existing ledger used. |
| A field of the manifest | An existing ledger cannot add one. |
| **An event, with a fixed table for ledgers that lack it** | Only the four currencies need a confirmation. Until then amounts appear in minor units, which is never wrong. |

## Payments after a restore

A member's net score fell below 0 after the backup, so the other member was paid all of 10,000. The restored ledger accepted
that transfer and exported a further 4,990.31 for the first member, who was not in the file. These options were compared by analysis.

| Option | Assessment |
| --- | --- |
| Close a month that has a difference | A partly paid month could never pay the rest. |
| Store reduced payouts while reconciling | It misses ledgers that are reconciled already, and a second payment file needs a second reduction. |
| Divide the rest by largest remainder on each read | Paying one member can move a cent between two others, so the file and the record would differ. |
| **Divide the rest by highest averages on each read** | The method is consistent: removing a member and its share changes no other share. Nothing new is stored. |

## Revenues in a shell

`--revenue $900.00 --yes` settled at 0.00, and `$12500` at 2,500. `$112,500.00` arrives as `12,500.00`, so no check of the text can work.
A currency suffix, an option in cents or a repeated argument is expanded in the same way. An unattended command therefore
reads a file. An attended one asks for the revenue again, since `y` is typed without reading, or piped.

## Pay rules at a month end

A month opens in one transaction and its rules are adopted in another. A schedule between the two replaced the rules that
were due. Scheduling now completes that adoption first, and its append requires that the rules have not changed since.

## The design in release 0.5.0

### Export the payments

The file lists positive amounts that are not marked as paid; `--include-paid` lists the paid ones too. Use `transfer_id`
as the transfer's identifier at the bank. It is unique per member and month, and fits the 35 characters of a SEPA transfer. It equals `payout_id` unless that is longer or has an underscore.

A reference that a spreadsheet has changed, such as `2.02701E+15`, is refused, so format that column as text. In a file, an apostrophe before a reference means that it is to be taken as written.
The export adds one where a spreadsheet would see a formula, or where the reference resembles a changed number. If your
spreadsheet expects decimal commas, use `amount_cents`. If member identifiers look like
numbers or dates (`007`), import that column as text.

### Write statements

This writes three files for every member, or for each `--member`. A member can write its own with its own token.
`2027-01-MEMBER.txt` is the [breakdown](../docs/pay.md#settlement-rules), which says in plain words what each cause cost.
`2027-01-MEMBER.proof.json` shows that the service has [signed](../docs/audit.md#receipts-and-statements) the amount.
In `2027-01-MEMBER.csv`, each row is one training step, in which the member's data helped the model (`credit`) or harmed it (`penalty`).

The `share_cents` column adds up to exactly the member's amount, and only applied updates have a share. Under the default rule, a month also pays for earlier months,
so the file begins with their steps, and `month` names the month of each step. Each month's part of the amount is divided among its steps by their samples, after discounts.
Under the monthly rule, the amount is divided by `credit` minus `penalty`.

If these months have more than 10,000 steps together, the file groups each month's steps into 100 rows. Each row covers the steps from `start_step` up to but excluding `end_step`.

### Discount or exclude a member

Until a month is settled, the operator can lower one member's share of it, for example after finding worthless data.
The other members receive the difference. With the operator's token:

`--discount 100` excludes the member, and `--discount 0` revokes a decision. The member sees the reason. The settlement records every decision, and the last one counts. A month holds a few hundred decisions, and always has room to revoke them with a short reason. A decision covers one month, but a month's training also
[counts toward later months' pay](../docs/pay.md#settlement-rules), so repeat the decision in those months. If a [restore](../docs/restore.md) has lost
a decision, record it again before the treasurer reconciles.

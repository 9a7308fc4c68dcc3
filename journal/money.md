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

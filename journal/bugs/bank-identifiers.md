# Identifiers that pass through spreadsheets and banks

## Problem

A spreadsheet saved the reference 2027011500004471 as `2.02701E+15`. Reconciliation recorded that, and a payout is marked only once. Separately, the manual told the treasurer to use
`payout_id` as the transfer's identifier. With the member `regional-hospital-north` it has 38 characters, and a SEPA transfer carries 35 and no underscore.

## References

Scientific notation, `####` and error values are never a bank's reference, so both the file reader and the endpoint refuse them. Three more forms are only suspicious: more than 15 digits with
zeros from the 16th on, a zero fraction, and thousands separators. A tenth of genuine 16-digit references end in a zero, so a plain refusal would make them impossible to record. The file reader refuses those forms unless
an apostrophe precedes them, and the export writes that apostrophe, so that its own files read back. The check is not in `validate_reference`, because audits replay that on stored references.

Dates such as `Jan-27` and `3-Dec`, which a spreadsheet makes of `2027-01` and `12/3`, are suspicious in the same way.

A lost leading zero, or a reference that became a date in digits, cannot be recognized from the file. The manual says to format the column as text.

## Transfer identifiers

| Option | Result |
| --- | --- |
| Shorten `payout_id` | It is stored, audited and promised to be identical on every retry, so each settlement would need to name the rule of its identifiers. |
| Shorten it only in the file | The file would no longer join with the API's payouts, and reconciliation reads the member from it. |
| A new column `transfer_id` | Chosen. It equals `payout_id` where that fits, so a bank still recognizes a repeated transfer of an earlier export. |

The shortened form keeps the month and 14 characters of the member, and ends in 48 bits of SHA-256. Among 4,000 members with the same 14 characters, a collision has a probability of 3e-8.

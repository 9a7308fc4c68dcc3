# One table of API operations, and the cycle between formats and accounting

## Operations

Four tables named an operation again: bulk requests, the subjects of ordered writes, the writes whose ticket is optional, and the requests of an expired token.
`schemas/operations.py` now has one row for each operation that differs from the defaults, and a test requires a handler for each row.
The roles and types stay with the handler. The rest cannot, because the client needs it and may not import the server.

## The cycle

`accounting` imports the stored formats, and the wire formats import `accounting`. Moving those from `formats/wire` to `wire` ended the cycle.
The same change divided `accounting` and `ledger/etcd` into packages. A first attempt also moved `profiles`, `manifest`, `entries`, `records` and
`export_format`, but the manual of 0.4.0 imports those five, so they keep their names. `accounting.steps.schedule` did not move to `scheduling`,
because the audit replays it and is in a lower layer.

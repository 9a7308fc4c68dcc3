# One table of API operations, and the cycle between formats and accounting

## Operations

Four tables named an operation again: bulk requests, the subjects of ordered writes, the writes whose ticket is optional, and the requests of an expired token.
`schemas/operations.py` now has one row for each operation that differs from the defaults, and a test requires a handler for each row.
The roles and types stay with the handler. The rest cannot, because the client needs it and may not import the server.

## The cycle, which remains

`accounting` imports the stored formats, and `formats/wire` imports `accounting`. No other module of `formats` does, so moving that package ends the cycle.
The move changes import lines in 160 files. It passed ruff and the tests of imports and links, but has not been merged. Make it when nobody has open work:

```sh
git mv src/guildhall/formats/wire src/guildhall/wire
git grep -lE 'formats[./]wire' -- . ':!journal' | xargs sed -i -E 's#formats[./]wire#wire#g'
ruff check --fix --select I . && ruff format .
```

# Four thousand members in the ledger and the API

## Method

`python -m tests.ledger.load.operations DIRECTORY` times each operation on three replicas and two API servers with 4,000 members, during synthetic steps.

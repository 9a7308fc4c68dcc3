# Settlements on the replicas

## Problem

A settlement lists every member that was ever admitted, and was one etcd value. etcd limits a request to 1.5 MiB, so
[admissions stopped at 3,000](bugs/member-limit.md). Every payout also read and decoded the whole value again.

## Options

Only the chosen design was built.

| Option | Assessment |
| --- | --- |
| Raise etcd's request limit | Every settled month stays in the database for good, and each replica restart copies that database. One large entry also delays the commits behind it. |
| Split the value over several keys | A transaction has the same limit, so it needs a commit marker and the removal of abandoned parts. |
| A control event in a step | A paused ledger commits no step, and a converged one can pause for months. |
| Store only the inputs, and recompute on each read | The amounts would depend on every later release keeping its arithmetic, with nothing to detect a difference. |
| An asset on the replicas, with its digest in etcd (chosen) | Repair, scrubbing, backups and replica changes already handle assets. |

The transaction that marks the month as settled writes the digest. Like a step's commit, it requires the incarnations and the
configuration under which a majority stored the file. A view reads the digests whenever the calendar has changed, so replicas learn of
a settlement within a second, without a step.

Two cases needed more than an asset has:

- A replica at its storage limit refuses assets, but a month used to settle then. `PutSettlement` ignores the limit.
- A file can be lost on all replicas while etcd survives. The digest therefore comes with the revenue and the rule version. A reader
  recomputes the settlement, compares the digest and stores the file again.

## The next limit

The leaves of a signed checkpoint are one etcd value too. As compressed JSON they had no bound that a test could assert. A binary
leaf has at most 229 bytes, which allows 6,000 members beside a calendar of 50 years. They stay in etcd because each checkpoint replaces
them, and assets are never deleted. `tests/ledger/test_capacity_limits.py` asserts this limit and the others.

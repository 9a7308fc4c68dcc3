# Damage in etcd's log passed as a torn write

**Found by** the independent ledger tester (a model).

**Symptom.** With five replicas, 4 KiB were zeroed in two of the three logs that held the latest steps. Four replicas recovered without
the third copy, and lost those steps and a veto.

**Cause.** The reader ended the log at any zero sector, zero frame header or end of file. A record's type has no checksum, so one
flipped bit also turned the last entry into a hard state.

**Fix.** No single check covers every case, so there are four:

- The reader looks past the hole. Record types that etcd separates by an `fsync` prove that the hole was once durable. A truncated
  segment, an invalid frame header and a type that does not match its data are corruption too.
- A zeroed tail leaves no trace in the log. Twice a second and when its member stops, a replica therefore records how far the log is durable.
- Damage within the last half second can still look like a torn write. Such a log counts as damaged unless every replica reports.
- The first record that is read after a snapshot is now verified like the others.

The first version of this fix expected the first record to have the checksum 0. After etcd purges a segment it has not, so every long-running ledger would
have counted as corrupt at its next full restart. The independent reviewer (a model) found that before the release, and a test now restarts after a purge.

Treating every torn write as corruption was rejected: one power loss could then stop the ledger until a restore.

**Tests.** `tests/ledger/etcd/test_log_damage.py` flips, zeroes and truncates every byte of a small log, the bootstrap and the
promise file, and seeded regions of a real member's log, snapshot and database. It also checks that every real torn write stays readable.

**Cost.** One small file per member, and two `fdatasync` calls per second outside the commit path. Five replicas of which two have a
torn log wait for the fifth. Zeroing only the last half second before a crash is a rollback, and the limits for rollbacks apply.

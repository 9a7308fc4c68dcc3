# Four thousand members in the ledger and the API

## Problem

Nobody had run the replicas, the API, the commands or the dashboard above 2,000 members, or above 400 with member keys. We timed each
operation at 4,000 members and 8,000 nodes, and fixed the worst first.

## Method

`python -m tests.ledger.load.operations DIRECTORY` runs three replicas and two API servers, with 3 synthetic steps per second. It ends three months shortly
before a snapshot, where a replay is longest, and reads the status on both servers during each operation. "Before" is 5b628a7e, and "after" d69aaebb or a little later.

## Operations

One run of each commit, at the same time, on 8 cores each of a quiet AMD EPYC machine. Times are in seconds, for a first and a second call of the Python client.

| Operation | Before | After | Slowest other read, before and after | Change |
| --- | --- | --- | --- | --- |
| Status; all balances | 0.01; 0.02 | 0.01; 0.01 | 0.03, 0.01 | |
| An old balance | failed after 10 and 12 | 0.66, 0.23 | 0.02, 0.02 | [Totals replay alone](snapshot-deltas.md#reads), and entries decode faster |
| Settlement | 4.81 | 0.45 | 1.17, 0.01 | Month ends are loaded in advance. Integers replace most fractions, on a thread. |
| A member's preview | 1.30, 1.21 | 0.50, 0.45 | 1.29, 0.02 | The same |
| A member's breakdown | 3.69, 9.42 | 1.72, 0.03 | 1.25, 0.13 | All members share each month's quotas. The burst of bulk requests grows with the cooperative. |
| A member's explanation | 0.42, 4.60 | 0.16, 0.10 | 0.02, 0.05 | Only its own standing is described; the same burst |
| History of the training | 0.86, 0.04 | 0.59, 0.01 | 0.14, 0.12 | |
| A replica's restart, until it holds a new step | 2.97, 2.53 | 1.75, 2.08 | 0.02, 0.02 | |

The run on that machine ended with an exception at the first dashboard, whose cause the output did not show. The rest therefore ran on 4 cores of a machine with a load average of 30 to 130, at different times. Only large differences mean anything.

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| A member's dashboard, until all panels show | 16.6 | 2.6 | With cheaper requests alone it took 26.6, mostly waiting for the rate limit |
| The operator's dashboard; the share of time that it does not respond | 5.8; 35% | 2.6; 4% | Tables show 500 rows, and refresh every 8 s |
| `payout mark-paid --all` | 137 | 1.9, 2.0 | One request, with 100 payments per transaction |
| `proof verify` | failed after 31 | 1.8, 2.2 | Old balances |
| `export`, and its `audit` | 21; 91 | 3.2, 4.1; 13, 11 | We did not record the step counts. The later exports had 1,000 to 1,500, and the first about twice as many. |
| `status`, `balance`, `member list`, `step show`, `month show`, `payout list` | 1.7 to 6.1 | 0.9 to 4.3 | None. Rich lays out 4,000 rows in 1 to 3 s. |
| `payout statements` of 500 steps for all members | not run | 482 | Still two requests and three files per member, and every step as JSON |

## Each step

`python -m tests.ledger.load` with 400 reads per second, for 40 s at 8 steps per second. One run of each commit on the quiet machine; the runs at 3 steps per second exceeded our timeout.

| | Before | After |
| --- | --- | --- |
| Cores of three replicas; of two API servers | 1.27; 0.87 | 0.75; 0.77 |
| Read p50 and p99, ms | 20, 68 | 19, 56 |
| Edit p50 and p99, ms | 19, 94 | 18, 55 |

The read p99 misses its 50 ms. One read in 100 lists a whole step, which is 1.6 MB of JSON and about 25 ms of CPU time. The gains of single changes, in CPU time at 4,000 members:

| Change | Before | After |
| --- | --- | --- |
| `verify_entries` accepts ordinary entries in arrays, from a profile | 23 ms | 3 ms |
| Byte planes with Zstandard instead of columns with zlib: encoding, decoding | 5.0, 1.5 ms | 1.8, 0.6 ms |
| The same, bytes per entry with half of the members protected | 32.3 | 28.4 |
| One node's new data among hundreds in a step | 5.3 ms | 0.07 ms |

Zstandard on the columns was larger than zlib, 32.8 to 33.9 bytes. Planes make the index by member 2 bytes per entry larger, and a bit mask for its steps saves up to 5.

After a model change, all nodes report new data within one step, which would have taken 42 s in every process. An index of the digests, built for each call, doubled the cost of a
single report to 10 ms. It is now built at the third report.

We suspected full garbage collections in the API servers. In 100 s there were none, and one young collection of 35 to 41 ms per server.

## One million steps

A ledger of 1,000,190 steps of 400 members, on the overloaded cores. All but the last 3,000 steps had constant entries, so that it fit in 3 GB.

| Measure | Result | Target |
| --- | --- | --- |
| Settling the month with all steps; two later months | 0.12; 0.26, 0.14 s | 1 s |
| A replica's restart, until it holds a new step | 2.1, 2.1, 2.3 s | 5 s |
| A balance at an old version | 0.17 to 0.27 s | |
| Bytes per entry in records, consenting and protected | 36, 50 | 72 |
| The same with the index by member | 58, **86** | |

The sizes are those of real entries of 40 members, regrouped into steps of 400.

## After a restart

After all replicas restarted, an old version was unavailable until one of them had verified the records after it, which took about a minute with those million steps. The month ends were loaded again at one per second,
so one settlement at 4,000 members took 3.5 s.

| Option | Assessment |
| --- | --- |
| Snapshots name the hashes of earlier segment ends | Not built. It changes a format, and a replica would trust a list that a peer has sent. |
| Load the month ends without pauses | Kept, but alone it leaves 3 s, because each replay takes up to 0.5 s. |
| **Each replica caches what it has verified and replayed itself** | Chosen. |

One file lists the last hashes of all segments. It counts only up to a hash that links to the head, which determines all earlier ones, so an abandoned history's file has no effect. Every read is still compared with those hashes, and the
replica still rereads all records in the background. Another file for each month end has its totals and pay rules, and the hash of its record. A CRC-32 covers each file, as it does a snapshot. The month ends take 400 KB each at 4,000 members, and are not deleted.

We restarted all replicas and API servers, alternately with and without the files, on four loaded cores. The times are from the API's first answer.

| Request | Without the files, s | With them, s |
| --- | --- | --- |
| A balance at version 300 of 60,000, with 400 members | 3.9, 4.1, 9.0 | 0.2, 0.6, 0.9 |
| The preview of a settlement, with 4,000 members | 3.1, 3.1, 3.4 | 0.9, **1.1, 1.4** |
| A second preview | 0.7, 0.9, 0.9 | 0.8, 0.9, 1.1 |

The first preview now takes up to 0.3 s longer than a later one, which took 0.45 s on the quiet machine. Neither that machine nor the million steps were measured again. The first start after an upgrade has no such files.

## Left as it is

- The breakdown of a member whose size is unverified allocates the whole batch again for each counted month, which takes 30 to 50 ms.
- A requested signed checkpoint waits until the last one is 10 s old at this size.

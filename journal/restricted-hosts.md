# Restricted hosts

Under `ulimit -v` of 64 GiB, `cluster up` reported success while both workers died. Each worker and scorer mapped 256 GiB for every
[segment](host-arena.md) that it read, and `up` waited only for the API. It now waits for the workers too.

## Address space

| Option | Outcome |
| --- | --- |
| Divide the limit among the segments | Rejected: a process does not know how many segments it will read. |
| Grow the mapping with `mremap` | Rejected: it can move, and NumPy arrays point into it. |
| **Keep the sparse file, and map a prefix that doubles** | Built. Earlier views keep their shorter mapping. |

With 8 members, a worker peaks at 1.2 GiB of address space. We expected the arena to be the only obstacle, but under 8 GiB each replica
rebuilt its etcd member in a loop, one of them 81 times in about a minute. etcd maps 10 GiB for any database and peaked at 11.3 GiB.
A replica now refuses a limit below 12 GiB, and a cluster trained at exactly that limit.

Microseconds per call, in three alternating runs on a busy machine:

| Call | Before | After |
| --- | --- | --- |
| `allocate_vector` | 6.2, 6.2, 6.6 | 6.4, 6.6, 6.8 |
| `share_value` | 14.3, 13.5, 14.1 | 14.7, 14.8, 18.7 |
| `verify` | 0.49, 0.51, 0.49 | 0.47, 0.46, 0.47 |
| The first read of `value` | 13.5, 11.1, 8.0 | 12.9, 7.8, 13.1 |
| `mark_reader` | 0.93, 0.92, 0.92 | 1.11, 1.11, 1.13 |

## Other decisions

- **ARM.** A reader checks the token after it has read a value, and ARM may reorder those loads. Python has no memory barrier, and
  we had no ARM machine on which to test a generated one, so workers refuse to start there.
- **CPU quotas.** The count is the smallest quota of the process's cgroup and its ancestors, because systemd can set one on a slice.
  It is tested on files in the layouts of both cgroup versions, not under a real quota.
- **Errors.** Broad handlers treated `EMFILE` as an empty file, a lost promise or a full disk. A failed allocation became an invalid
  Parquet file or, since PyTorch raises `RuntimeError`, a member's `rule_error`. One function now recognizes such errors.
- **Proxies.** python-socks read the reply to `CONNECT` once, and parsed URLs differently from httpx. One parser now serves the agent and the
  commands, and h11 reads the reply. Unlike curl, we ignore `ALL_PROXY`, which often names a SOCKS proxy, and keep httpx's default port of 80.
- **Storage.** At 400 members and 4.8 steps per second, records and their index grow by about 9 GB per day on each replica, so the fixed
  10 GB lasted half a day. Deleting records would remove the evidence for pay, and a rate limit would slow every cluster. A local cluster now
  uses the disk until a tenth of the initially free space remains. By calculation, 500 GB last about two weeks of uninterrupted training.

## The agent's unit

Neither systemd nor a container engine was running, so we rebuilt the unit's restrictions with bubblewrap: a read-only root and
configuration, private `/tmp`, `/dev` and IPC, no capabilities, and a seccomp filter from systemd's own system call groups and the unit's address families, without
`bind`. As PID 1, the agent indexed 70,000 rows, trained, and exited cleanly on SIGTERM. strace showed no call that the filter refused.
A separate user, a certificate renewal and the manual's `Dockerfile` were not tried.

# Format versions

## Problem

Release 0.1.0 raised the same exception for a damaged record and for one with `format_version=2`. Recovery stops at the first
damaged record and the next write replaces the file, so all three replicas cut committed records (16,365 to 6,774 bytes).
No test failed when a column, an event tag, the frame magic or the sample permutation changed, and one protocol version
covered all links, so any change inside the service would have disconnected every agent.

## Decisions

**Migrate on read.** Records are hashed into the chain, so rewriting them would invalidate every export and backup. A version 1
record is decoded to plain values, migrated and converted. At 400 members that takes 3.8 µs of CPU time instead of 2.1,
beside 74 µs for the entries.

Self-describing entry columns were considered and not built. They let a column appear without a new version, which is the
change that should be noticed. Each version has a fixed column list instead, and a test pins the current one.

**Unknown is its own exception, and the store checks a file before replacing it.** Raising in the decoder was not enough:

- An unknown record behind a damaged frame is never decoded, so the check scans all intact frames.
- Repair rewrote a segment's records before it reached the unknown snapshot beside them. A test that compares modification times found this.
- The etcd supervisor starts concurrently with recovery, so a separate check runs before both.
- A later version may have changed every other field, so the version is decoded alone first.
- A record with a valid checksum and a known version but an unknown event is refused too: a disk does not produce one.

No checksum covers a frame's magic number, so `GHL3` may be a later format or one flipped bit. It counts as damage if intact
`GHL1` frames follow. In a file's last frame it counts as a later format: a needless refusal costs one `guildhall ledger replace`,
and a needless repair costs data.

**Keeping 0.1.0 out.** It cannot be patched, ignores unknown files and fields, and repairs what it cannot decode.

| Option | Result |
| --- | --- |
| A version file in the data directory | It never reads the file |
| A new frame magic or directory name | It sees a damaged or empty store |
| A version key in the configuration | It refuses the key, but upgraded hosts keep their old files |
| JSON with a valid checksum in `promise.v1` | Chosen: it raises an uncaught `ValueError` before its first write |
| A version field beside the head's fields in etcd | It ignores the field |
| The head nested under a version | Chosen: its API servers and orchestrators fail on every read of the head |

The rejected options were judged from its source. The chosen ones were run once with 0.1.0 itself, against an upgraded
cluster of 4 members: its replica exited without changing a file, also with an empty directory, and its orchestrator exited
without starting an epoch. Its agents stayed up through the upgrade, whose commit gap was 7 s, and it restored its own backup.

**Fixtures come from a real cluster,** with a model of width 4 so that 275 steps, three replicas with etcd data, a backup and
two exports fit in 362 KB.
The archive has no private keys: the tests sign each certificate again with its old serial and assign
new ports. The first recording paid the whole month to one member, which checks no rounding, and was replaced.

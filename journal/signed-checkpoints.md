# Signed checkpoints

## Problem

A member saw only what the API told it. The service could show two members different ledgers, change an amount between two reads, or lose steps in a rollback of every disk, and
the member could neither notice nor prove it. An export shows the whole ledger, but only to staff, because it has every member's entries and rules.

## Design

The service signs the head and the root of a Merkle tree with one salted leaf per member. The [manual](../docs/audit.md#signed-checkpoints) describes the result. Only the design below was built; the other options were rejected on the estimates given.

**Where the entries are hashed.** A leaf needs a digest of all entries of its member, at a cost that does not depend on the ledger's length.

| Option | Why not |
| --- | --- |
| A digest per member in the replicas' state | The least code, but it puts 10 ms per step at 4,000 members into the commit path and into every replay of an old version, and changes the snapshot format. |
| An additive hash, which NumPy could update at once | It has no collision resistance at that cost. |
| Hashing at the time of signing | Five minutes of steps take 2 to 3 s, which a member that requests a checkpoint would wait for. |
| **Each API server follows the ledger every 5 s** | Chosen. It costs about 1 ms per step at 400 members. The latest leaves are in etcd, so any server continues from them after a failover or a restore. |

The hashed row has a fixed layout with the values that the API lists, so a member rebuilds it from JSON, and a new column changes no digest.
An upgraded ledger of more than 1,024 steps is hashed from its head on, because reading a year of records would load the replicas for days.

**How a checkpoint extends an earlier one.** A member cannot check the chain of records, which hold the others' entries. A log of all checkpoints, as in Certificate Transparency, gives consistency proofs,
but it adds about 30 MB a year to etcd, which each backup and recovery reads whole. It also proves less than it seems: the service could keep the log intact and replace the ledger below it.
Instead, etcd holds only the latest checkpoint. The member names its earlier checkpoint, and the service signs an **attestation** of the hash that the earlier version has in the current history.
A true answer after a fork is evidence, and a false one is a signed statement that the auditor's copy refutes. The member's own entries, balance, rules and amounts are checked by hash in either case.

The first idea ordered two checkpoints by their timestamps. A member could then present an older checkpoint as the later one if the servers' clocks differ. The attestation names the earlier checkpoint's hash, which no one knows in advance, so it needs no clock.
For the same reason, all attestations of one run must be for one checkpoint: otherwise the service could answer each receipt from its own fork.

**The service's key.** A new key file would need a step in every upgrade and in each host's configuration. A key in etcd would be in every backup. The agent authority's key is on every API server of every release,
and a renewal keeps it, so HKDF derives the Ed25519 key from it. `--new-authorities` replaces both, which is right after a leak, and members must then name the new key.

**Privacy.** Salts derive from a new random seed per checkpoint, so a path does not show whether a neighbor has changed. The treasurer writes statements with proofs but may not read rules,
and a digest of rules could be guessed, so the profile has a second salt that the treasurer does not receive.

**Receipts.** A proof in the response to an edit would delay the veto, and an identical retry would no longer return the same response. The commands fetch the proof afterward.
That needs signing on request, which one member could abuse, so concurrent requests share a checkpoint, and the latest must be 2 s plus 2 ms per member old. We expected that interval to let the auditor cosign, which was [wrong](replaced-checkpoints.md).

**Node logs.** A node writes 39 bytes per sent update, without `fsync`. Each process starts a new file, so a file has no gaps. An applied entry without a row is a violation within a file and after the last one.
Between two files it is a warning, because an old disk or a power loss looks the same.

## Measurements

`python -m experiments.signed_checkpoint_cost`, CPU time on one core, least and most of five runs. Signing includes hashing 16 steps, the tree and the encoding for etcd. Loading is what each other API server does.

| Members | Settled months | Signing | Of which hashing | Loading | In etcd |
| --- | --- | --- | --- | --- | --- |
| 400 | 1 | 31 to 37 ms | 18 to 21 ms | 7 to 8 ms | 77 KB |
| 4,000 | 1 | 261 to 283 ms | 153 to 163 ms | 75 to 104 ms | 766 KB |
| 4,000 | 120 | 318 to 362 ms | 143 to 162 ms | 103 to 126 ms | 766 KB |

The last row was 555 to 657 ms while each checkpoint collected the amounts by member again. That now happens once per settlement. What remains is the hashing of 12 amounts per member and year.

A local cluster on two cores had 3,000 members, the most that a ledger admits, of which 4 trained at 2 steps per second. `POST /v1/signed-checkpoints` took 0.26, 0.32, 0.31 and 0.54 s, a proof 13 to 26 ms,
and the auditor 0.48 to 0.54 s per checkpoint. In six alternating periods of 24 s, one member requested checkpoints continuously, or none, while another edited its profile:

| Requests | Steps | Edit p50, ms | Edit p99, ms |
| --- | --- | --- | --- |
| None | 47, 46, 47 | 21, 25, 22 | 73, 94, 66 |
| Continuous | 47, 48, 47 | 20, 23, 24 | 59, 71, 77 |

A member verifies about 11,000 entries per second, which its rate limit determines; the command itself could do 51,000.

## What remains

- A member's first run reads all its entries, and an auditor that starts reads the whole ledger.
- Each of the auditor's rounds downloads and stores every settlement and payout, so it grows by 12 months a year. It recomputes only the new settlements.
- A rollback that loses only other members' pending changes, and is followed by as many new ones, is visible to a running auditor but not to this member.

## The design in release 0.5.0

### A member's checks

Connect with your member token, and run this regularly and after each settlement. Always name the same directory, because it holds what you have verified so far.

Only the directory is required. Get the auditor's key from the auditor, not from the operator; later runs remember it. The command prints one line per check, and exits with status 1 if one has failed.

| Check | Passes if |
| --- | --- |
| signed checkpoint | The signatures are valid, and the checkpoint includes your leaf. One that is older than 15 minutes is a warning. |
| service key | The key is that of your first run. If the operator [replaces the authorities](../docs/operations.md#renew-certificates), confirm the new key with the auditor, and pass it once as `--service-key`. |
| history | The checkpoint extends the last one that you saw, and that of each `--statement` and `--receipt`. No step, profile version, month end or amount was lost or changed. |
| auditor | The auditor has cosigned the checkpoint, within `--timeout-seconds` (60). |
| profile | The service shows the rules that it signed. |
| keys | The leaf has the recovery key that each `--config` pins. A changed recovery key is a warning. |
| relaxations | Your latest signature is valid, and no later profile version removes or relaxes a rule. |
| amounts | The service shows the balance and the settled amounts that it signed. |
| entries | The entries that the service lists have the signed hash, sum to the signed balance, and never return to an earlier profile version. |
| statement | The file's amount is the signed one, and its rows are your entries. |
| log of a node | The node has sent every update that the ledger applied in its name. For a protected node, the skill totals that it was sent and the gains that it measured also agree with the entries. |

The first run reads all your entries, and a later run only the new ones and those of the statement. Repeat `--config` for each node whose `data_directory` you can read, or run the command on each node with its own directory.

A node logs each update that it sends in `visits-NODE` in its `data_directory`, and keeps the last 256 MB, which are about 7 million updates. A power loss, or a full or replaced disk, can leave a gap in the log.
The command therefore only warns about applied entries from before the log's start, between two runs of the agent, or after a failed write. Start a node again before you verify its log after such a fault.

### CPU time and storage

A checkpoint of 4,000 members takes 0.26 to 0.36 s of one API server's CPU time, with 1 to 120 settled months (`python -m experiments.signed_checkpoint_cost`). The number of earlier steps has no effect.
etcd holds only the latest checkpoint, in 190 bytes per member. A request for a new one waits until the latest is 2 s old, plus 2 ms per member. A member verifies about 11,000 entries per second.

### Keys and formats

The service's key is derived from the key of the agent authority, which every API server has, and which no replica or backup holds. It needs no configuration, and a renewal of the certificates keeps it.

From Python, call `verify_member(client, member_id, directory)` of `guildhall.proofs.verification.member`. Over [HTTP](../docs/api.md#endpoints), `POST /v1/signed-checkpoints` returns a checkpoint that includes everything acknowledged so far,
and `GET /v1/members/{member_id}/proof` then returns your proof. The response to an edit or a payout request has no proof itself, so that it is never delayed.

A signature covers the checkpoint's `body` as compact JSON, with the fields in the order of the response. The tree is that of RFC 6962, and a leaf's input is its salt followed by its compact JSON.
Each checkpoint has new salts. `guildhall.proofs.entry_digests` defines the hash of the entries.

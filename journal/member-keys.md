# Member keys

## Problem

The operator issues tokens, so it could issue one for a member and remove that member's vetoes. A node believed whatever rules a request
contained, and even the list of excluded tasks came from the worker. No check inside the service helps against whoever runs the service, so the
decision has to rest on a key that the member holds, and the node has to check it.

## Decisions

**Only relaxations are signed.** The first plan was to sign every edit for which the key is at hand, so that a node with an empty disk starts from a
recent profile. That is unsafe. A program reads the profile, appends a rule and submits it; a service that showed it no rules would get a signature
under which nodes drop all the others. It also gains nothing, because the service can show an empty disk any older signature. So the client sends an
edit unsigned, and signs only after a 403, and `profile apply` only after the user has confirmed a removal. A veto is one request, as before. That alone [did not suffice](bugs/member-key-review.md).

**`deny_all` stands for no other rule.** Replacing all rules by `deny_all` rejects every update, but it discards totals, and the member's later removal of
`deny_all` would sign a profile without the lost rules. A token may add `deny_all` only beside the other rules. Any change of a field other than
a lower `limit` is a relaxation, so a future option of a rule needs no new case.

**The recovery key certifies the signing key.** With a chain of rotations, each request would carry the chain, or a node that was offline would have to fetch it.
A certificate has a fixed size, and a node pins only the recovery key. The certificate is in the signing key's file and in each signature, so a rotation that a
restore lost comes back with the next signature. Signatures are ordered by the certificate's sequence first, so a thief who signs the largest sequence
does not block the next key.

**The sequence is a clock, and there is no previous digest.** A counter with the previous statement's digest fails after a restore: the ledger is at 4, a node has seen 7,
and the member's confirmation gets 5. The member would have to keep its own counter, on every machine that signs. The larger of the Unix time and the previous sequence plus 1 needs no state.
The profile version in the statement already ties an edit to its base, and a node that misses statements could not check a digest chain anyway.

**The genesis hash is not signed.** The control state does not have it, and the signatures of generated members are inside the genesis. Keys are created per cooperative and
member, and the statement names both.

**The signed bytes are the stored bytes.** Canonical JSON has to fix how floats are written, and Python and JavaScript differ (`0.0` and `0`, `1e-07` and `1e-7`). The ledger
stores the signed text and parses it, which repeats the rules: a signature with two rules has 894 bytes. The largest event grew from 8 to 16 KiB.

**Every model change needs a confirmation from a member with keys and rules.** The rules for carrying a profile over trust the operator's new probes and its `keeps_weights`.
A node could repeat only some of them. The member's administrator has to update each node anyway, so the cost is one more command.

**A probe changes only with the model.** A signer takes probe digests from the service. The node therefore refuses another digest for the same model even under a signature,
and `skill verify` computes the digest from the member's file.

**Replacing lost keys revokes the nodes.** The ledger cannot tell a member that lost both keys from the operator. An attestation by a node fails because the operator can
enroll a node, and a waiting period fails for a member that does not look. With the revocation, the claim is free but useless: no data of the member trains under the new keys until its
administrator enrolls and pins again.

**A refusal ends the visit.** After any other failure the worker tries a sibling. Here the sibling may only have missed the stricter profile, and the entry would hide the refusal.

**The node's write is not on the visit's path.** It takes two `fsync` calls, and a step waits for its slowest visit. A crash before the write equals a request that the service never sent.

**Existing members get no keys from a later enrollment.** That would leave the signing key on a node, unnoticed by the program that edits the profile. Their nodes adopt the first keys that they see, so one command protects them against later changes of the service.

## Cost

CPU time on one core of a busy machine:

| | |
| --- | --- |
| Profile in each request, with two rules | 1,045 bytes |
| Encoding it, decoding it, and comparing it with the previous one | 0.7, 4.2 and 0.8 µs |
| Signing | 84 µs |
| Verifying a certificate and a statement, once per process | 440 µs |

Edit p99 in `guildhall bench` with 24 members, 48 agents, 100 reads and 5 edits per second, on four saturated cores of a machine with a load average of 55 to 125.
The runs alternated, and most edits of a member with rules were signed relaxations:

| Seed | Release 0.4.0, ms | With keys, ms |
| --- | --- | --- |
| 1 | 156 | 131 |
| 2 | 354 | 165 |
| 3 | 87 | 136 |

The noise exceeds any cost of signing, so these runs do not show whether the target of 100 ms holds. The benchmark's editors keep their signing context; the Python client needs two more requests for a relaxation.
Later runs with 8 members shared their cores with other work. They committed 0.3 to 1.4 steps per second in both releases, and were invalid.

A run with five faults was valid, with 120 signed edits, 18 refused unsigned relaxations and no `profile_refused` entry. One agent logged a refusal. The likely cause is a request that the
paused worker sent late for an aborted step; a second run did not reproduce it.

### With 50 steps in flight

Direct scoring on 1,024 samples with few scorers, and `min_steps_in_flight = 50`, fill the pipeline. Three runs of 90 s had 16 members, 10 edits per second, and five faults: a killed and a paused leader, a paused worker, a killed API server,
and a killed replica that led etcd. They used four saturated cores of a machine with a load average of 40 to 65. Each reached 50 steps in flight and was valid, so the profile checks held, but **each missed the target of 100 ms**.

| Seed | Median steps in flight | Edit p50, ms | Edit p99, ms | The same without faults and the 5 s after them | While etcd's leader was killed |
| --- | --- | --- | --- | --- | --- |
| 1 | 47 | 29 | 227 | 208 | 513 |
| 2 | 43 | 36 | 839 | 584 | 1,242 |
| 3 | 38 | 31 | 957 | 348 | 1,713 |

The tail is long between the faults too, so these runs cannot separate the product from the machine. An edit must wait for etcd's election in any case.

Through the Python client, with one step in flight, three rounds of 200 relaxations had medians of 33, 33 and 36 ms, and p99s of 49, 56 and 88 ms. Unsigned edits had 13 to 15 ms, and 26 to 42 ms.

## The design in release 0.5.0

### What your nodes enforce

Each visit tells a node your rules and your latest signature. The node stores the strictest rules that it has seen in its `data_directory`,
and works out by itself which examples they exclude. It refuses a visit that has:

- weaker rules without a newer signature, or an older signature;
- other keys than yours;
- another probe for a skill in its rules, unless you changed the node's model;
- rules that you have not confirmed for the node's model.

The agent logs the cause, no other node is tried in that step, and your entry is skipped as `profile_refused`. A late request of an aborted step can also be refused, which affects no entry.
An honest service causes this if its ledger has lost an edit or your keys, or briefly if you pin an edit that the steps in flight do not use yet. If it lasts, check your rules with `guildhall profile confirm`, which signs them again, and tell an auditor.
The log can also show the refusal of a late request for a step that was aborted, which costs you nothing.

A protected node evaluates skill rules with the probe's losses and gradient that the service sends. It recomputes them when it first uses a probe, and afterward for a secret random sample
of its visits, which takes about 4% of its CPU time. With the small model, that is one visit in 75, so a dishonest service gets about that many updates before it is found out.
After a mismatch the node writes `probe-mismatch-NODE.txt` to its `data_directory`, checks every visit and refuses the wrong ones. Show that file to an auditor. To return to sampling, delete it and restart the agent.

### What a dishonest operator still can do

The operator can change the service's code. With your keys in place, it still can:

- **Hide a new veto from your nodes.** A node enforces only what it has pinned or seen in a visit. No node is visited under `deny_all`, so nodes learn that rule only from a pin.
  A node that lost its `data_directory` can be shown any profile that you signed after the pinned one. [Pin](../docs/keys.md#pin-your-profile-on-a-node) an important veto yourself.
- **Withhold one of your signatures, and use it later.** A node that has not seen it then drops the rules that you added meanwhile without a signature. This includes an edit that you were told had failed. A confirmed and pinned veto is safe from it.
- **Ignore skill and norm rules for a node that consents to [disclosure](../docs/privacy.md#consent).** That node sends its gradient before the worker evaluates those rules.
  It enforces only excluded tasks and `deny_all`. You [detect](../docs/profiles.md#verify-an-entry) the violation afterward if the ledger records it, but the operator could also keep the gradient for another model.
  A [protected](../docs/privacy.md#protected-nodes) node evaluates every rule itself.
- **Mislead a protected node.** A node cannot know which updates were applied, or how. The service can misstate your totals, the weights or the learning rate, and can scale or reuse a step's sum.
  [`proof verify`](../docs/audit.md#signed-checkpoints) reveals a wrong total afterward, and [`entry verify`](../docs/profiles.md#verify-an-entry) an update that differs from the recorded step. Nothing reveals a use outside the ledger.
  Wrong probe results pass until the node's [sample](#what-your-nodes-enforce) meets one, so a service that rarely sends them can go unnoticed for long.
- **Show you false rules or probes before you sign.** Read what `apply`, `confirm`, `key` and `pin-profile` print, and compare each probe's SHA-256 with [your own](../docs/keys.md#verify-a-probe).
  A program that calls `confirm_profile`, or removes a rule with `edit_profile`, signs what the service shows it. One that only adds to the result of the same client's `get_profile` signs nothing.
- **Stop you from training and earning.** It can add rules in your name, skip you, remove you, or replace your keys in the ledger, which revokes your nodes. Your nodes never follow keys that they have not pinned or adopted.
- **Register its own keys before you do.** Your `key create` then fails, and an enrollment prints a public key that you do not know. Replace them as above.

### Sign from another language

All keys and signatures are Ed25519 in lowercase hexadecimal, and messages are UTF-8. A key file is TOML, and its `private_key` is the 32-byte seed.

1. `GET /v1/members/ID/signing-context` returns `terms`, the `probes` that you may name, and your latest `signed_profile`.
2. Copy `terms`. For an edit, add 1 to `version`, replace `rules`, and set `probes` to those of the skills that the rules name.
3. Add `purpose`, which is `edit`, `confirmation` or `keys`, and `sequence`: the Unix time in milliseconds, or the latest statement's `sequence` plus 1 if that is larger.
4. Encode this as any JSON text `STATEMENT`, and sign `guildhall profile\nSTATEMENT`.
5. Add `"signed_profile": {"certificate": ..., "statement": STATEMENT, "signature": ...}` to the request, with the `certificate` of the signing key's file.

A certificate's `signature` is that of the recovery key over `guildhall signing key\nSIGNING_KEY\nSEQUENCE`.

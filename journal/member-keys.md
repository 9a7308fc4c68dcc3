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

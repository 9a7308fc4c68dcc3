# Cosigning replaced checkpoints

## Problem

Any member can have the latest checkpoint replaced every 2 s plus 2 ms per member. An auditor whose round takes longer [never cosigned](bugs/member-prevents-cosignatures.md).
The invariant is that a member's wait for a cosignature depends on the auditor's round, and not on other members' requests.

## Options

Only the last was built. The others were rejected on these arguments.

| Option | Why not |
| --- | --- |
| Only make rounds faster | A slow link or machine of the auditor brings the bug back. |
| Do not replace a checkpoint that an auditor has read | A slow auditor then delays every receipt and statement. |
| Keep the leaves of the checkpoint under audit and of the last cosigned one | That is up to 1.4 MB each in etcd. A member's proof must also include its latest edit, so it would wait for two rounds. |
| **Keep the last 32 replaced checkpoints without their leaves** | Chosen. A member already holds its proof, and lacks only the cosignature. The auditor needs only the body and the salt seed. |

The auditor verifies all checkpoints since its last round with one export, and cosigns each. The member accepts either the checkpoint of its first proof or the latest one, whichever is cosigned first.

## Cost

etcd holds 32 more bodies, of about 700 bytes plus 70 per month, and signing takes a second transaction. The auditor builds one tree per checkpoint.
32 checkpoints span at least 64 s, so a round that is short enough for a member's default timeout of 60 s misses none.
Programs of 0.5.0 still cosign and verify the latest checkpoint, and no signed format has changed.

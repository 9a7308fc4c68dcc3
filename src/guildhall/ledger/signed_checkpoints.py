"""The latest signed checkpoint in etcd, with its leaves and cosignatures. Earlier ones are not kept."""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from guildhall.errors import ConflictError
from guildhall.formats.versions import SIGNED_CHECKPOINT_FORMAT
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import (
    Condition,
    Delete,
    Get,
    Put,
    RevisionCondition,
    TransactionStore,
    ValueCondition,
)
from guildhall.proofs.checkpoints import Leaf, SignedCheckpoint
from guildhall.proofs.leaves import LeafTree, SettledAmounts
from guildhall.proofs.signatures import Signature

LATEST = keys.PREFIX + "signed-checkpoints/latest"
LEAVES = keys.PREFIX + "signed-checkpoints/leaves"
# By the SHA-256 of the auditor's token.
COSIGNATURES = keys.PREFIX + "signed-checkpoints/cosignatures/"

_COSIGNATURE_READ = keys.create_prefix_read(COSIGNATURES)


class _StoredLeaf(msgspec.Struct, frozen=True, array_like=True):
    """A Leaf in at most 229 bytes, which limits the member count. The settlements hold its amounts."""

    member_id: str
    # Empty until the member has keys.
    signing_key: bytes
    recovery_key: bytes
    profile_version: int
    profile_sha256: bytes
    entries_sha256: bytes
    credit: int
    penalty: int


class _StoredLeaves(msgspec.Struct, frozen=True):
    salt_seed: str
    leaves: list[_StoredLeaf]


class StoredCheckpoint(NamedTuple):
    checkpoint: SignedCheckpoint
    # The output of encode_tree, or None if the reader has it already.
    leaves: bytes | None


def encode_tree(tree: LeafTree) -> bytes:
    leaves = [
        _StoredLeaf(
            leaf.member_id,
            bytes.fromhex(leaf.signing_key or ""),
            bytes.fromhex(leaf.recovery_key or ""),
            leaf.profile_version,
            bytes.fromhex(leaf.profile_sha256),
            bytes.fromhex(leaf.entries_sha256),
            leaf.credit,
            leaf.penalty,
        )
        for leaf in tree.leaves
    ]
    return msgspec.msgpack.encode(_StoredLeaves(tree.salt_seed, leaves))


def decode_tree(data: bytes, amounts: SettledAmounts) -> LeafTree:
    stored = msgspec.msgpack.decode(data, type=_StoredLeaves)
    leaves = [
        Leaf(
            member_id=leaf.member_id,
            signing_key=leaf.signing_key.hex() or None,
            recovery_key=leaf.recovery_key.hex() or None,
            profile_version=leaf.profile_version,
            profile_sha256=leaf.profile_sha256.hex(),
            entries_sha256=leaf.entries_sha256.hex(),
            credit=leaf.credit,
            penalty=leaf.penalty,
            amounts=amounts.get(leaf.member_id, {}),
        )
        for leaf in stored.leaves
    ]
    return LeafTree(stored.salt_seed, leaves)


async def read_checkpoint(store: TransactionStore, known: SignedCheckpoint | None) -> StoredCheckpoint | None:
    """Return the latest signed checkpoint, if any. The leaves are read only if it differs from known."""
    reads = [Get(LATEST), _COSIGNATURE_READ]
    values = (await store.run_transaction([_is_latest(known)], reads, [*reads, Get(LEAVES)])).values
    if LATEST not in values:
        return None
    checkpoint = msgspec.json.decode(values[LATEST].value, type=SignedCheckpoint)
    SIGNED_CHECKPOINT_FORMAT.check_version(checkpoint.body.format_version, LATEST)
    cosignatures = tuple(
        msgspec.json.decode(stored.value, type=Signature)
        for key, stored in values.items()
        if key.startswith(COSIGNATURES)
    )
    leaves = values[LEAVES].value if LEAVES in values else None
    return StoredCheckpoint(replace(checkpoint, cosignatures=cosignatures), leaves)


async def replace_checkpoint(
    store: TransactionStore, previous: SignedCheckpoint | None, checkpoint: SignedCheckpoint, leaves: bytes
) -> None:
    """Has no effect unless previous is the latest. Show only a checkpoint that read_checkpoint returned."""
    writes = [Put(LATEST, keys.encode_value(checkpoint)), Put(LEAVES, leaves)]
    deletion = Delete(COSIGNATURES, _COSIGNATURE_READ.range_end)
    await store.run_transaction([_is_latest(previous)], [*writes, deletion])


async def add_cosignature(
    store: TransactionStore, checkpoint: SignedCheckpoint, token_sha256: str, cosignature: Signature
) -> None:
    """Raises ConflictError if checkpoint was replaced, or if the token has cosigned it with another key."""
    key, value = COSIGNATURES + token_sha256, keys.encode_value(cosignature)
    conditions = [_is_latest(checkpoint), RevisionCondition(key, 0)]
    result = await store.run_transaction(conditions, [Put(key, value), Get(key)], [Get(key)])
    if key not in result.values or result.values[key].value != value:
        raise ConflictError(
            f"signed checkpoint {checkpoint.body.sequence} is no longer the latest, "
            "or this token has cosigned it with another key"
        )


def _is_latest(checkpoint: SignedCheckpoint | None) -> Condition:
    if checkpoint is None:
        return RevisionCondition(LATEST, 0)
    return ValueCondition(LATEST, keys.encode_value(replace(checkpoint, cosignatures=())))

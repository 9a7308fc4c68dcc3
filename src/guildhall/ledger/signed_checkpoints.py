"""The signed checkpoints in etcd: the latest with its leaves, and the last replaced ones without them.

A replaced checkpoint can still be audited and cosigned, so requests for new ones prevent no cosignature.
"""

from collections.abc import Mapping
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
    KeyValue,
    Put,
    RevisionCondition,
    TransactionStore,
    ValueCondition,
)
from guildhall.proofs.checkpoints import AuditedCheckpoint, CheckpointBody, Leaf, SignedCheckpoint
from guildhall.proofs.leaves import LeafTree, SettledAmounts
from guildhall.proofs.signatures import Signature

LATEST = keys.PREFIX + "signed-checkpoints/latest"
LEAVES = keys.PREFIX + "signed-checkpoints/leaves"
# By sequence.
REPLACED = keys.PREFIX + "signed-checkpoints/replaced/"
# By sequence, the SHA-256 of the body, and the SHA-256 of the auditor's token.
COSIGNATURES = keys.PREFIX + "signed-checkpoints/cosignatures-by-sequence/"
# At the shortest interval between checkpoints, these span a member's default timeout for a cosignature.
MAX_REPLACED_COUNT = 32

_COSIGNATURE_READ = keys.create_prefix_read(COSIGNATURES)
# Release 0.5.0 takes every key here for a cosignature of the latest checkpoint.
_EARLIER_COSIGNATURE_READ = keys.create_prefix_read(keys.PREFIX + "signed-checkpoints/cosignatures/")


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
    leaves = values[LEAVES].value if LEAVES in values else None
    return StoredCheckpoint(_attach_cosignatures(checkpoint, values), leaves)


async def read_replaced(
    store: TransactionStore, start_sequence: int, end_sequence: int
) -> list[AuditedCheckpoint]:
    """Return the retained checkpoints in [start_sequence, end_sequence), in ascending order."""
    if start_sequence >= end_sequence:
        return []
    read = Get(_format_key(REPLACED, start_sequence), _format_key(REPLACED, end_sequence))
    values = (await store.run_transaction([], [read, _COSIGNATURE_READ])).values
    replaced = (
        msgspec.json.decode(values[key].value, type=AuditedCheckpoint)
        for key in sorted(values)
        if key.startswith(REPLACED)
    )
    return [replace(each, checkpoint=_attach_cosignatures(each.checkpoint, values)) for each in replaced]


async def replace_checkpoint(
    store: TransactionStore, previous: AuditedCheckpoint | None, checkpoint: SignedCheckpoint, leaves: bytes
) -> None:
    """Has no effect unless previous is the latest. Show only a checkpoint that read_checkpoint returned."""
    conditions = [_is_latest(previous.checkpoint if previous else None)]
    if previous:
        # A transaction of its own, because the leaves can fill the next one.
        first_sequence = max(0, checkpoint.body.sequence - MAX_REPLACED_COUNT)
        value = keys.encode_value(replace(previous, checkpoint=replace(previous.checkpoint, cosignatures=())))
        deletions = [Delete(each, _format_key(each, first_sequence)) for each in (REPLACED, COSIGNATURES)]
        key = _format_key(REPLACED, previous.checkpoint.body.sequence)
        await store.run_transaction(conditions, [*deletions, Put(key, value)])
    writes = [Put(LATEST, keys.encode_value(checkpoint)), Put(LEAVES, leaves)]
    deletion = Delete(_EARLIER_COSIGNATURE_READ.key, _EARLIER_COSIGNATURE_READ.range_end)
    await store.run_transaction(conditions, [*writes, deletion])


async def add_cosignature(
    store: TransactionStore, checkpoint: SignedCheckpoint, token_sha256: str, cosignature: Signature
) -> None:
    """Raises ConflictError if the token has cosigned checkpoint with another key."""
    key, value = _format_cosignature_prefix(checkpoint.body) + token_sha256, keys.encode_value(cosignature)
    result = await store.run_transaction([RevisionCondition(key, 0)], [Put(key, value), Get(key)], [Get(key)])
    if result.values[key].value != value:
        raise ConflictError(
            f"this token has cosigned signed checkpoint {checkpoint.body.sequence} with another key"
        )


def _attach_cosignatures(checkpoint: SignedCheckpoint, values: Mapping[str, KeyValue]) -> SignedCheckpoint:
    prefix = _format_cosignature_prefix(checkpoint.body)
    cosignatures = tuple(
        msgspec.json.decode(stored.value, type=Signature)
        for key, stored in values.items()
        if key.startswith(prefix)
    )
    return replace(checkpoint, cosignatures=cosignatures)


def _format_key(prefix: str, sequence: int) -> str:
    return f"{prefix}{sequence:020}"


def _format_cosignature_prefix(body: CheckpointBody) -> str:
    """The hash keeps a write from before a restore away from a later checkpoint with the same sequence."""
    return f"{_format_key(COSIGNATURES, body.sequence)}/{body.compute_sha256()}/"


def _is_latest(checkpoint: SignedCheckpoint | None) -> Condition:
    if checkpoint is None:
        return RevisionCondition(LATEST, 0)
    return ValueCondition(LATEST, keys.encode_value(replace(checkpoint, cosignatures=())))

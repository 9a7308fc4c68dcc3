"""Signs checkpoints. Every API server runs one signer, and a conditional write in etcd orders their results.

A signer only reads committed state, so no step waits for it.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Sequence
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.months import Month
from guildhall.accounting.records import compute_sha256
from guildhall.errors import GuildhallError, UnavailableError
from guildhall.ledger import signed_checkpoints
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.control.metadata import LedgerView
from guildhall.proofs.checkpoints import (
    Attestation,
    AuditedCheckpoint,
    CheckpointBody,
    SignedAttestation,
    SignedCheckpoint,
    list_settled_months,
)
from guildhall.proofs.entry_digests import EntryDigests
from guildhall.proofs.leaves import LeafTree, SettledAmounts, collect_amounts, create_tree
from guildhall.proofs.signatures import encode_public_key, sign_message
from guildhall.system.loading_cache import LoadingCache

SIGNING_INTERVAL_SECONDS = 300.0
# New entries are hashed this often, so that signing itself has few left to hash.
HASHING_INTERVAL_SECONDS = 5.0
# A requested checkpoint waits until the latest is this old, which bounds the load on etcd and on an auditor.
MIN_INTERVAL_SECONDS = 2.0
MIN_INTERVAL_SECONDS_PER_MEMBER = 0.002
# A ledger that is longer at its first signed checkpoint, which is one of an earlier release, is hashed from
# its head on.
MAX_INITIAL_STEP_COUNT = 1024

logger = logging.getLogger(__name__)


class LatestCheckpoint(NamedTuple):
    checkpoint: SignedCheckpoint
    tree: LeafTree
    # The monotonic time at which this server first read it.
    read_time: float


class _HashedEntries(NamedTuple):
    generation: int
    first_step: int
    digests: EntryDigests


class CheckpointSigner:
    def __init__(self, ledger: LedgerClient, key: Ed25519PrivateKey) -> None:
        self._ledger = ledger
        self._key = key
        self._public_key = encode_public_key(key)
        self._latest: LatestCheckpoint | None = None
        self._hashed: _HashedEntries | None = None
        self._amounts: LoadingCache[SettledAmounts] = LoadingCache(max_size=2)
        self._trees: LoadingCache[LeafTree] = LoadingCache(max_size=1)
        self._signing_lock = asyncio.Lock()

    async def sign_periodically(self) -> None:
        while True:
            try:
                await self._follow_ledger(SIGNING_INTERVAL_SECONDS)
            except UnavailableError as error:
                logger.debug("no checkpoint was signed: %s", error)
            except GuildhallError as error:
                logger.warning("no checkpoint was signed: %s", error)
            await asyncio.sleep(HASHING_INTERVAL_SECONDS)

    async def sign_view(self, view: LedgerView) -> SignedCheckpoint:
        """Return a signed checkpoint that includes all of view. Concurrent callers share a new one."""
        interval_seconds = MIN_INTERVAL_SECONDS + MIN_INTERVAL_SECONDS_PER_MEMBER * len(view.control.members)
        while True:
            latest = await self._read_checkpoint()
            if latest and self._is_current(latest, view):
                if _includes_view(latest.checkpoint.body, view):
                    return latest.checkpoint
                await asyncio.sleep(latest.read_time + interval_seconds - time.monotonic())
            await self._follow_ledger(interval_seconds)

    async def read_latest(self, view: LedgerView) -> LatestCheckpoint:
        latest = await self._read_checkpoint()
        if latest is None or not self._is_current(latest, view):
            raise UnavailableError("the service has not signed a checkpoint of this ledger yet")
        return latest

    async def list_checkpoints(
        self, view: LedgerView, start_sequence: int, end_sequence: int | None = None
    ) -> list[AuditedCheckpoint]:
        """Return those in [start_sequence, end_sequence) that are retained and current, oldest first."""
        latest, tree, _ = await self.read_latest(view)
        sequence = latest.body.sequence
        end_sequence = sequence + 1 if end_sequence is None else end_sequence
        store = self._ledger.store
        checkpoints = await signed_checkpoints.read_replaced(
            store, start_sequence, min(end_sequence, sequence)
        )
        if start_sequence <= sequence < end_sequence:
            checkpoints.append(AuditedCheckpoint(latest, tree.salt_seed))
        return [each for each in checkpoints if self._is_current(each, view)]

    async def attest_history(
        self, body: CheckpointBody, earlier_sha256: str, earlier_version: int
    ) -> SignedAttestation:
        earlier_hash = None
        if earlier_version <= body.head.model_version:
            [record] = await self._ledger.replicas.get_records(
                body.head, earlier_version - 1, earlier_version
            )
            earlier_hash = compute_sha256(record)
        attestation = Attestation(body.compute_sha256(), earlier_sha256, earlier_version, earlier_hash)
        return SignedAttestation(attestation, sign_message(self._key, attestation))

    def _is_current(self, signed: LatestCheckpoint | AuditedCheckpoint, view: LedgerView) -> bool:
        """False after a restore or a change of the authorities, until the next checkpoint."""
        body = signed.checkpoint.body
        return body.generation >= get_generation(view.epoch) and body.service_key == self._public_key

    async def _follow_ledger(self, interval_seconds: float) -> None:
        """Hash the new entries, and sign a checkpoint unless the latest is younger than interval_seconds."""
        async with self._signing_lock:
            # In this order, so that view includes everything in latest.
            latest = await self._read_checkpoint()
            view = await self._ledger.metadata.read_view()
            hashed = await self._hash_entries(latest, view)
            if not (
                latest
                and self._is_current(latest, view)
                and time.monotonic() < latest.read_time + interval_seconds
            ):
                previous = AuditedCheckpoint(latest.checkpoint, latest.tree.salt_seed) if latest else None
                await self._sign_checkpoint(previous, view, hashed)

    async def _hash_entries(self, latest: LatestCheckpoint | None, view: LedgerView) -> _HashedEntries:
        """Continue from this server's digests or those of latest, whichever cover more steps."""
        end_step = view.head.model_version
        if latest:
            body = latest.checkpoint.body
            first_step, start_step = body.first_step, body.head.model_version
        else:
            first_step = start_step = 0 if end_step <= MAX_INITIAL_STEP_COUNT else end_step
        generation, hashed = get_generation(view.epoch), self._hashed
        if not (
            hashed
            and (hashed.generation, hashed.first_step) == (generation, first_step)
            and start_step <= hashed.digests.model_version <= end_step
        ):
            digests = [bytes.fromhex(leaf.entries_sha256) for leaf in (latest.tree.leaves if latest else ())]
            hashed = _HashedEntries(generation, first_step, EntryDigests(start_step, digests))
        while (step := hashed.digests.model_version) < end_step:
            records = await self._ledger.replicas.get_records(view.head, step, end_step)
            hashed = hashed._replace(digests=await asyncio.to_thread(hashed.digests.add_records, records))
            # Kept at once, so that an interrupted call does not repeat its work.
            self._hashed = hashed
        return hashed

    async def _sign_checkpoint(
        self, previous: AuditedCheckpoint | None, view: LedgerView, hashed: _HashedEntries
    ) -> None:
        balances = await self._ledger.replicas.get_balances(view.head, view.head.model_version)
        amounts = await self._read_amounts(hashed.generation, view.months)
        inputs = secrets.token_hex(32), view.control, balances, hashed.digests, amounts
        tree = await asyncio.to_thread(create_tree, *inputs)
        body = CheckpointBody(
            service_key=self._public_key,
            generation=hashed.generation,
            restored_step=view.control.restore.step,
            sequence=previous.checkpoint.body.sequence + 1 if previous else 1,
            timestamp=int(time.time()),
            head=view.head,
            control_sequence=view.control.sequence,
            months=view.months,
            first_step=hashed.first_step,
            member_count=len(tree.leaves),
            root=tree.root,
        )
        checkpoint = SignedCheckpoint(body, sign_message(self._key, body))
        leaves = await asyncio.to_thread(signed_checkpoints.encode_tree, tree)
        await signed_checkpoints.replace_checkpoint(self._ledger.store, previous, checkpoint, leaves)

    async def _read_checkpoint(self) -> LatestCheckpoint | None:
        known = self._latest
        stored = await signed_checkpoints.read_checkpoint(self._ledger.store, known and known.checkpoint)
        if stored is None:
            return None
        checkpoint, leaves = stored
        if leaves is None:
            assert known
            return known._replace(checkpoint=checkpoint)

        async def load_tree() -> LeafTree:
            amounts = await self._read_amounts(checkpoint.body.generation, checkpoint.body.months)
            return await asyncio.to_thread(signed_checkpoints.decode_tree, leaves, amounts)

        tree = await self._trees.get_value(checkpoint.body.root, load_tree)
        self._latest = LatestCheckpoint(checkpoint, tree, time.monotonic())
        return self._latest

    async def _read_amounts(self, generation: int, months: Sequence[Month]) -> SettledAmounts:
        names = tuple(list_settled_months(months))

        async def load_amounts() -> SettledAmounts:
            settlements = [await self._ledger.treasury.get_settlement(name) for name in names]
            return await asyncio.to_thread(collect_amounts, settlements)

        return await self._amounts.get_value((generation, names), load_amounts)


def _includes_view(body: CheckpointBody, view: LedgerView) -> bool:
    return body.generation > get_generation(view.epoch) or (
        body.head.model_version >= view.head.model_version
        and body.control_sequence >= view.control.sequence
        and len(body.months) >= len(view.months)
        and set(body.settled_months) >= set(list_settled_months(view.months))
    )

"""Several signers on one ledger in memory."""

import asyncio
import contextlib

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from guildhall.api import checkpoint_signer
from guildhall.api.checkpoint_signer import CheckpointSigner
from guildhall.errors import UnavailableError
from guildhall.proofs.entry_digests import EMPTY_DIGEST, EntryDigests
from guildhall.proofs.signatures import encode_public_key
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger

KEY = Ed25519PrivateKey.generate()


@pytest.fixture(autouse=True)
def remove_min_interval(monkeypatch):
    monkeypatch.setattr(checkpoint_signer, "MIN_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(checkpoint_signer, "MIN_INTERVAL_SECONDS_PER_MEMBER", 0)


async def sign_head(ledger, signer):
    view = await ledger.metadata.read_view()
    await signer.sign_view(view)
    return await signer.read_latest(view)


async def compute_digests(ledger, first_step):
    digests = EntryDigests(first_step)
    while digests.model_version < ledger.head.model_version:
        steps = digests.model_version, ledger.head.model_version
        digests = digests.add_records(await ledger.replicas.get_records(ledger.head, *steps))
    return [digest.hex() for digest in digests.digests]


@run_async
async def test_concurrent_and_restarted_signers_continue_one_sequence():
    ledger = MemoryLedger()
    signers = [CheckpointSigner(ledger, KEY) for _ in range(3)]
    bodies = {}
    for index in range(6):
        await ledger.commit_step()
        signers[index % 3] = CheckpointSigner(ledger, KEY)
        for checkpoint, tree, _ in await asyncio.gather(*(sign_head(ledger, each) for each in signers)):
            assert bodies.setdefault(checkpoint.body.sequence, checkpoint.body) == checkpoint.body
            assert (checkpoint.body.head, checkpoint.body.root) == (ledger.head, tree.root)
            assert [leaf.entries_sha256 for leaf in tree.leaves] == await compute_digests(ledger, 0)


@run_async
async def test_long_ledger_of_an_earlier_release_is_hashed_from_its_head(monkeypatch):
    monkeypatch.setattr(checkpoint_signer, "MAX_INITIAL_STEP_COUNT", 2)
    ledger = MemoryLedger()
    for _ in range(3):
        await ledger.commit_step()
    first = await sign_head(ledger, CheckpointSigner(ledger, KEY))
    await ledger.commit_step()
    second = await sign_head(ledger, CheckpointSigner(ledger, KEY))

    assert {leaf.entries_sha256 for leaf in first.tree.leaves} == {EMPTY_DIGEST.hex()}
    assert first.checkpoint.body.first_step == second.checkpoint.body.first_step == 3
    assert [leaf.entries_sha256 for leaf in second.tree.leaves] == await compute_digests(ledger, 3)


@run_async
async def test_checkpoint_from_before_a_restore_or_a_change_of_the_key_is_not_served():
    ledger, new_key = MemoryLedger(), Ed25519PrivateKey.generate()
    await sign_head(ledger, CheckpointSigner(ledger, KEY))
    with pytest.raises(UnavailableError):
        await CheckpointSigner(ledger, new_key).read_latest(await ledger.metadata.read_view())
    await ledger.restore_from_dump()
    with pytest.raises(UnavailableError):
        await CheckpointSigner(ledger, KEY).read_latest(await ledger.metadata.read_view())

    body = (await sign_head(ledger, CheckpointSigner(ledger, new_key))).checkpoint.body
    assert (body.sequence, body.restored_step, body.service_key) == (2, 0, encode_public_key(new_key))


@run_async
async def test_service_signs_periodically_without_a_request(monkeypatch):
    monkeypatch.setattr(checkpoint_signer, "SIGNING_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(checkpoint_signer, "HASHING_INTERVAL_SECONDS", 0.001)
    ledger = MemoryLedger()
    view, sequence = await ledger.metadata.read_view(), 0
    task = asyncio.create_task(CheckpointSigner(ledger, KEY).sign_periodically())

    async with asyncio.timeout(60):
        while sequence < 3:
            await asyncio.sleep(0.001)
            with contextlib.suppress(UnavailableError):
                sequence = (await CheckpointSigner(ledger, KEY).read_latest(view)).checkpoint.body.sequence
    assert task.cancel()

"""Operators' commands beside permitted traffic, and at the stated sizes."""

import asyncio
import random
from types import SimpleNamespace

import httpx
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from guildhall import schemas
from guildhall.accounting.control.events import ModelChanged, ProfileEdited
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.client import Client
from guildhall.errors import ConflictError, UnavailableError
from guildhall.formats.snapshots import compress_control
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Put
from guildhall.ledger.replication import replica_group
from guildhall.ledger.replication.replica_messages import PutAsset
from guildhall.ledger.training.model_change import NextModel, commit_model_change
from guildhall.schemas.problems import AuthenticationError
from tests.support.certificates import CertificateFactory
from tests.support.coroutines import run_async
from tests.support.faulty_store import InterleavingStore
from tests.support.memory_ledger import MemoryLedger
from tests.support.replica_set import run_with_replicas


def create_client(directory, answer_request):
    client = Client(
        ["https://127.0.0.1:1", "https://127.0.0.1:2"], "token", CertificateFactory(directory).ca_file
    )
    client.close()
    client._session._http = httpx.Client(transport=httpx.MockTransport(answer_request))
    return client


async def build_next_model(head, control):
    change = ModelChanged(
        manifest=replace(control.manifest, model_digest="next"),
        validation_set=control.validation_set,
        held_out_set=None,
        probes={},
        keeps_weights=True,
    )
    weights = np.ones(control.manifest.parameter_count, np.float32)
    return NextModel(changes=[change], weights=weights, second_moment=weights, validation_loss=1.0)


@pytest.mark.xfail(strict=True, raises=ConflictError, reason="any event during the store fails the commit")
def test_model_changes_although_a_member_edits_during_every_store(tmp_path):
    async def run_scenario(replicas):
        store_payloads, edits = replicas.client.store_payloads, []

        async def edit_and_store(*arguments):
            change = ProfileEdited("member-0", len(edits) + 1, (MaxUpdateNorm(100 - len(edits)),))
            edits.append(asyncio.create_task(replicas.metadata.append_change(change)))
            return await store_payloads(*arguments)

        replicas.client.store_payloads = edit_and_store
        ledger = SimpleNamespace(
            store=replicas.store, replicas=replicas.client, tracker=replicas.client.tracker
        )
        assert (await commit_model_change(ledger, build_next_model)).manifest.model_digest == "next"

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all requests are encoded before the first")
def test_write_of_several_requests_encodes_one_at_a_time(tmp_path, monkeypatch):
    """A model change writes up to eight models, on the event loop that sends its heartbeats."""

    async def run_scenario(replicas):
        actions, send_request = [], replica_group.send_request

        def encode_request(request):
            actions.append("encode" if isinstance(request, PutAsset) else "")
            return msgspec.msgpack.encode(request)

        async def record_request(*arguments):
            actions.append("send")
            return await send_request(*arguments)

        codec = SimpleNamespace(encode=encode_request, decode=msgspec.msgpack.decode)
        monkeypatch.setattr(replica_group, "msgspec", SimpleNamespace(msgpack=codec))
        monkeypatch.setattr(replica_group, "send_request", record_request)
        await replicas.client._group.write_to_majority([PutAsset(b"%d" % i) for i in range(8)], type(None))
        assert actions.count("encode") == 8
        assert "encode encode" not in " ".join(actions)

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.xfail(strict=True, raises=AuthenticationError, reason="the retry's refusal is final")
def test_enrollment_with_an_unknown_outcome_is_not_reported_as_refused(tmp_path):
    statuses = [503, 401]

    def answer_request(request):
        if not request.url.path.endswith("/enrollment"):
            return httpx.Response(200, json={"ticket": "1"})
        status = statuses.pop(0)
        return httpx.Response(status, json={"title": "Error", "status": status, "detail": "scripted"})

    with pytest.raises(UnavailableError):
        create_client(tmp_path, answer_request).enroll_node("alder", "node", "request")


@pytest.mark.xfail(strict=True, raises=msgspec.ValidationError, reason="one request lists all tokens")
def test_more_tokens_than_one_review_holds_are_reinstated(tmp_path):
    expected, received = [f"{index:064x}" for index in range(schemas.MAX_REVIEW_SIZE + 1)], []

    def answer_request(request):
        received.extend(msgspec.json.decode(request.content, type=schemas.ReviewRequest).token_sha256s)
        status = schemas.RestoreStatus(
            step=0,
            suspended_tokens=[],
            unreviewed_member_ids=[],
            unconfirmed_member_ids=[],
            needs_reconciliation=False,
        )
        return httpx.Response(200, content=msgspec.json.encode(status))

    create_client(tmp_path, answer_request).reinstate_credentials(["alder"], expected)

    assert received == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one transaction reads every payout")
@run_async
async def test_backup_reads_a_bounded_number_of_payouts_per_transaction():
    ledger, value_counts = MemoryLedger(), []
    for month in range(36):
        for member in range(400):
            ledger.store.execute_transaction([], [Put(f"{keys.PAYOUTS}{month}/{member}", b"")])

    async def count_values(result):
        value_counts.append(len(result.values))

    await ledger.create_metadata(InterleavingStore(ledger.store, count_values)).dump_keys()

    assert max(value_counts) <= 1000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Zstandard indexes 16 MiB of the dictionary")
def test_delta_of_an_unchanged_control_state_of_24_mebibytes_is_small():
    state = random.Random(0).randbytes(24 << 20)
    assert len(compress_control(state, state)) <= 64 << 10

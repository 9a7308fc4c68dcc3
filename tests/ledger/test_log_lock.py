"""A model change completes beside members' edits, and delays them only while it is alive."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import ModelChanged, ProfileEdited
from guildhall.accounting.profiles import DenyAll, MaxUpdateNorm
from guildhall.ledger.control import control_log
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.write_guard import WriteGuard
from guildhall.ledger.training.leadership import LeaderStatus
from guildhall.ledger.training.model_change import NextModel, commit_model_change
from tests.support.coroutines import run_async
from tests.support.faulty_store import InterleavingStore
from tests.support.memory_ledger import MemoryLedger
from tests.support.replica_set import run_with_replicas

VETO = ProfileEdited("alder", 1, (DenyAll(),))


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


def test_model_changes_although_a_member_edits_during_every_store(tmp_path, monkeypatch):
    monkeypatch.setattr(control_log, "MAX_SILENT_POLL_COUNT", 10**6)

    async def run_scenario(replicas):
        client, edits = replicas.client, []
        store_payloads = client.store_payloads

        async def edit_and_store(*arguments):
            change = ProfileEdited("member-0", len(edits) + 1, (MaxUpdateNorm(100 - len(edits)),))
            edits.append(asyncio.create_task(replicas.metadata.append_change(change)))
            return await store_payloads(*arguments)

        client.store_payloads = edit_and_store
        ledger = SimpleNamespace(store=replicas.store, replicas=client, tracker=client.tracker)
        control = await commit_model_change(ledger, build_next_model)

        assert control.manifest.model_digest == "next"
        assert keys.LOG_LOCK not in replicas.store.values
        # The first edit precedes the change, and the one that has waited follows it.
        events = await asyncio.gather(*edits)
        assert [event.sequence - control.sequence for event in events] == [-1, 1]
        view = await replicas.metadata.read_view()
        assert view.pending_events == (events[1],)
        assert events[1].effective_step >= view.head.model_version

    run_with_replicas(tmp_path, run_scenario)


async def create_locked_ledger(monkeypatch):
    monkeypatch.setattr(control_log, "LOCK_POLL_SECONDS", 0)
    ledger = MemoryLedger()
    await ledger.start_epoch()
    await ledger.leadership.begin_step(ledger.epoch, 0, ledger.control.sequence, locks_log=True)
    return ledger


@pytest.mark.parametrize("is_superseded", [False, True])
@run_async
async def test_append_waits_until_the_holder_is_silent_or_superseded(monkeypatch, is_superseded):
    ledger = await create_locked_ledger(monkeypatch)
    live_count, transaction_count = 3 * control_log.MAX_SILENT_POLL_COUNT, 0

    async def run_leader(result):
        nonlocal transaction_count
        transaction_count += 1
        if transaction_count <= live_count:
            assert keys.decode_number(result, keys.SEQUENCE) == ledger.control.sequence
        if transaction_count == live_count and is_superseded:
            await ledger.start_epoch()
        if transaction_count <= live_count or is_superseded:
            await ledger.leadership.send_heartbeat(ledger.epoch, LeaderStatus())

    store = InterleavingStore(ledger.store, run_leader)
    arguments = ledger.control.sequence, 1, [VETO], 0, WriteGuard()
    [event], _ = await asyncio.wait_for(control_log.append_events(store, *arguments), 60)

    assert event.change == VETO
    assert transaction_count <= live_count + 4 + (0 if is_superseded else control_log.MAX_SILENT_POLL_COUNT)


@run_async
async def test_delayed_copies_neither_lock_the_log_again_nor_repeat_an_append(monkeypatch):
    ledger = await create_locked_ledger(monkeypatch)
    event = await ledger.metadata.append_change(VETO)

    ledger.store.replay_writes()

    assert keys.LOG_LOCK not in ledger.store.values
    assert (await ledger.metadata.read_view()).pending_events == (event,)

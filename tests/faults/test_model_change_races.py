"""Interrupts a model change between its store and its commit, on real replicas."""

import asyncio
import threading

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.entries import Reason, decode_entries
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.accounting.records import CHECKPOINT_INTERVAL
from guildhall.cluster import model_change
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.model_change import ModelChange
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.training.leadership import Leadership
from guildhall.ledger.training.training_state import load_training_state
from tests.support.cluster import create_test_spec


async def change_model_with_faults(config, spec):
    async with LedgerClient(config.topology, config.tls) as ledger:
        initial = await ledger.metadata.read_view()

        async def crash_command():
            raise RuntimeError("injected crash")

        async def take_over_epoch():
            leadership = Leadership(ledger.store, "orchestrator-0")
            await leadership.acquire_epoch(await leadership.read_leader())

        async def edit_profile():
            await ledger.metadata.append_change(ProfileEdited("member-000", 1, (MaxUpdateNorm(1),)))

        faults = [crash_command, take_over_epoch, edit_profile]
        store_payloads = ledger.replicas.store_payloads

        async def store_and_inject_fault(*arguments):
            incarnations = await store_payloads(*arguments)
            if faults:
                await faults.pop(0)()
            return incarnations

        def create_change(width):
            model = replace(spec.model, options={"width": width})
            return ModelChange(replace(spec, model=model), initial.control.manifest)

        ledger.replicas.store_payloads = store_and_inject_fault
        with pytest.raises(RuntimeError, match="injected crash"):
            await create_change(16).commit_change(ledger)
        view = await ledger.metadata.read_view()
        assert (view.head, view.control) == (initial.head, initial.control)

        control = await create_change(32).commit_change(ledger)
        assert faults == []
        view = await ledger.metadata.read_view()
        assert (view.head.model_version, view.control) == (CHECKPOINT_INTERVAL, control)
        for version in (1, CHECKPOINT_INTERVAL):
            record = (await ledger.replicas.get_state(view.head, version)).record
            assert decode_entries(record.entries)["reason"].tolist() == [
                Reason.UNCONFIRMED,
                Reason.MODEL_CHANGE,
            ]
            weights, checkpoint = await load_training_state(ledger.replicas, view.head, version)
            assert len(weights) == len(checkpoint.second_moment) == control.manifest.parameter_count


def test_interrupted_change_has_no_effect_and_a_concurrent_edit_is_pinned(tmp_path, monkeypatch):
    create_second_moment = model_change.create_second_moment

    def create_moment_in_thread(*arguments):
        # This takes seconds with a large model, and the event loop sends the heartbeats.
        assert threading.current_thread() is not threading.main_thread()
        return create_second_moment(*arguments)

    monkeypatch.setattr(model_change, "create_second_moment", create_moment_in_thread)
    spec = create_test_spec(2, 1, api_count=1)
    with LocalCluster.create(tmp_path / "cluster", spec) as cluster:
        cluster.start([*cluster.list_names("ledger"), *cluster.list_names("api")])
        asyncio.run(change_model_with_faults(cluster.admin_config, spec))

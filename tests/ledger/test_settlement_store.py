"""A settlement is an asset on the replicas, which etcd names by its digest."""

import shutil

import pytest
from msgspec.structs import replace

from guildhall.accounting.records import compute_sha256
from guildhall.errors import IntegrityError, NotFoundError, UnavailableError
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.configuration import write_configuration
from guildhall.ledger.keyspace.transactions import Delete, Put
from guildhall.ledger.maintenance.backup import create_backup
from guildhall.ledger.maintenance.restore import restore_replica
from guildhall.ledger.months.treasury import Treasury
from guildhall.ledger.replica import server
from tests.support.replica_chain import Chain
from tests.support.replica_set import REPLICA_NAMES, corrupt_file, run_with_replicas

MONTH = "2999-01"


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(server, "POLL_INTERVAL_SECONDS", 0.2)


def create_treasury(replicas):
    """Each treasury has its own cache."""
    return Treasury(replicas.store, replicas.metadata, replicas.client)


async def settle_month(replicas):
    return await create_treasury(replicas).settle_month(MONTH, 1000, end_early=True)


def list_copies(replicas, settlement):
    return sorted(replicas.directory.glob(f"*/store/assets/{compute_sha256(keys.encode_value(settlement))}"))


def test_settlement_is_invisible_without_a_majority_and_is_repaired_on_other_disks(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(3)
        await replicas.wait_until_identical()
        await replicas.stop_replicas("ledger-1", "ledger-2")
        with pytest.raises(UnavailableError):
            await settle_month(replicas)
        with pytest.raises(NotFoundError):
            await create_treasury(replicas).get_settlement(MONTH)

        await replicas.start_replicas("ledger-1")
        settlement = await settle_month(replicas)
        assert len(list_copies(replicas, settlement)) == 2
        assert keys.SETTLEMENTS + MONTH not in replicas.store.values

        # No step follows the settlement. One disk is old, and another is empty.
        await replicas.stop_replicas("ledger-0")
        shutil.rmtree(replicas.directory / "ledger-0/store")
        await replicas.start_replicas("ledger-0", "ledger-2")
        assert keys.encode_value(settlement) in (await replicas.wait_until_identical()).values()

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.parametrize("fault", ["restart", "configuration"])
def test_settlement_is_stored_again_if_an_acknowledgement_is_void(tmp_path, fault):
    async def run_scenario(replicas):
        await replicas.commit_steps(3)
        put_settlement, writes = replicas.client.put_settlement, []

        async def put_settlement_before_fault(data):
            writes.append(incarnations := await put_settlement(data))
            if len(writes) == 1 and fault == "restart":
                await replicas.stop_replicas(min(incarnations))
                await replicas.start_replicas(min(incarnations))
                await replicas.wait_until_identical()
            elif len(writes) == 1:
                configuration = replace(replicas.client.tracker.configuration, version=1, ledger_id=1)
                await write_configuration(replicas.store, configuration)
            return incarnations

        replicas.client.put_settlement = put_settlement_before_fault
        await settle_month(replicas)
        assert len(writes) == 2

    run_with_replicas(tmp_path, run_scenario)


def test_month_settles_at_the_storage_limit(tmp_path):
    async def run_scenario(replicas):
        assert "max_storage_bytes" in await replicas.wait_for_pause_reason("ledger-0")
        assert (await settle_month(replicas)).unallocated_cents == 1000

    run_with_replicas(tmp_path, run_scenario, max_storage_bytes=1)


def test_settlement_that_every_replica_has_lost_is_recomputed_and_verified(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(3)
        settlement = await settle_month(replicas)
        await replicas.commit_steps(2)
        await replicas.wait_until_identical()
        treasury = create_treasury(replicas)
        compute_settlement = treasury._compute_settlement

        async def compute_other_settlement(*arguments):
            return replace(await compute_settlement(*arguments), weights={})

        for path in list_copies(replicas, settlement):
            corrupt_file(path)
        treasury._compute_settlement = compute_other_settlement
        with pytest.raises(IntegrityError, match="its recomputation"):
            await treasury.get_settlement(MONTH)
        assert await create_treasury(replicas).get_settlement(MONTH) == settlement
        assert keys.encode_value(settlement) in (await replicas.wait_until_identical()).values()

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.parametrize("is_in_etcd", [False, True], ids=["asset", "earlier_release"])
def test_settlement_survives_a_backup_and_a_restore(tmp_path, is_in_etcd):
    chain, settlements = Chain(), []

    async def run_original(replicas):
        await replicas.commit_steps(3)
        settlements.append(await settle_month(replicas))
        if is_in_etcd:
            write = Put(keys.SETTLEMENTS + MONTH, keys.encode_value(settlements[0]))
            replicas.store.execute_transaction([], [write, Delete(keys.SETTLEMENT_DIGESTS + MONTH)])
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")

    async def run_restored(replicas):
        assert is_in_etcd or len(list_copies(replicas, settlements[0])) == len(REPLICA_NAMES)
        assert await create_treasury(replicas).get_settlement(MONTH) == settlements[0]

    run_with_replicas(tmp_path / "original", run_original, chain)
    for name in REPLICA_NAMES:
        assert restore_replica(tmp_path / "backup", tmp_path / "restored" / name).lost_assets == []
    run_with_replicas(tmp_path / "restored", run_restored, chain)


def test_backup_without_a_settlement_file_restores_and_recomputes_it(tmp_path):
    chain, settlements = Chain(), []

    async def run_original(replicas):
        await replicas.commit_steps(3)
        settlements.append(await settle_month(replicas))
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")

    async def run_restored(replicas):
        assert await create_treasury(replicas).get_settlement(MONTH) == settlements[0]

    run_with_replicas(tmp_path / "original", run_original, chain)
    sha256 = compute_sha256(keys.encode_value(settlements[0]))
    (tmp_path / "backup/store/assets" / sha256).unlink()
    for name in REPLICA_NAMES:
        assert restore_replica(tmp_path / "backup", tmp_path / "restored" / name).lost_assets == [sha256]
    run_with_replicas(tmp_path / "restored", run_restored, chain)

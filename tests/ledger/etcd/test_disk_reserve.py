import contextlib
import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.supervisor.disk_reserve import RESERVE_BYTES, DiskReserve
from guildhall.ledger.etcd.supervisor.storage import MIN_FREE_BYTES
from guildhall.ledger.keyspace.transactions import Get, Put
from tests.support.etcd import COUNTER_KEY, with_etcd_cluster
from tests.support.waiting import wait_until_async


def has_reserve(pid, directory):
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if path.readlink().parent == directory and path.stat().st_size == RESERVE_BYTES:
                return True
    return False


def test_reserve_is_released_when_etcd_needs_it_and_taken_only_above_the_limit(tmp_path, monkeypatch):
    limit = 10**9
    with contextlib.closing(DiskReserve(tmp_path, limit)) as reserve:
        for free_bytes, is_serving, is_expected in (
            (limit + RESERVE_BYTES, True, False),
            (2 * limit, True, True),
            (MIN_FREE_BYTES - 1, True, True),
            (0, True, False),
            (RESERVE_BYTES, True, False),
            (2 * limit, True, True),
            (MIN_FREE_BYTES - 1, False, False),
        ):
            usage = SimpleNamespace(free=free_bytes)
            monkeypatch.setattr(shutil, "disk_usage", lambda _, usage=usage: usage)
            reserve.update_size(is_serving)
            assert has_reserve(os.getpid(), tmp_path) == is_expected


@with_etcd_cluster()
async def test_serving_replica_holds_a_reserve(cluster):
    await wait_until_async(lambda: has_reserve(cluster.processes[0].pid, cluster.get_data_directory(0)))


@pytest.mark.xfail(raises=UnavailableError, reason="etcd exits when a write fails despite the reserve")
@with_etcd_cluster()
async def test_reads_continue_while_every_write_fails_on_two_disks(cluster):
    with cluster.fill_disks(0, 1):
        with contextlib.suppress(UnavailableError):
            await cluster.client.run_transaction([], [Put("heartbeat", b"")])
        assert (await cluster.client.run_transaction([], [Get(COUNTER_KEY)])).values

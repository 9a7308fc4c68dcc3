import asyncio
import fcntl

import numpy as np
import pytest
from guildhall.worker.host_cache import HostCache

from guildhall.worker import host_cache


class CountingLoader:
    def __init__(self, directory):
        self.directory = directory
        self.computation_count = 0

    def load_values(self, *values, model_digest="model"):
        """Request each value concurrently through its own HostCache, and check the results."""

        async def load_value(value):
            async def compute_value():
                self.computation_count += 1
                await asyncio.sleep(0.01)
                return value, np.full(1000, value, np.float32)

            cache = HostCache(self.directory, model_digest)
            loss, gradient = await cache.load_or_compute("result", str(value), compute_value, asyncio.Lock())
            assert (loss, gradient.tolist()) == (value, [value] * 1000)

        async def load_all():
            await asyncio.gather(*map(load_value, values))

        asyncio.run(load_all())


@pytest.fixture
def loader(tmp_path):
    return CountingLoader(tmp_path)


def test_concurrent_workers_compute_a_result_once(loader, monkeypatch):
    monkeypatch.setattr(host_cache, "MAX_WAIT_SECONDS", 60)
    loader.load_values(1, 1, 1)
    assert loader.computation_count == 1


def test_keys_that_share_a_file_get_their_own_results(loader):
    loader.load_values(1, 2, 3)
    assert loader.computation_count == 3


def test_result_of_another_model_is_not_reused(loader):
    loader.load_values(1)
    loader.load_values(1, model_digest="other")
    assert loader.computation_count == 2


def test_damaged_result_is_computed_again(loader, tmp_path):
    loader.load_values(1)
    path = tmp_path / "result"
    path.write_bytes(path.read_bytes()[:-4] + bytes(4))
    loader.load_values(1)
    assert loader.computation_count == 2


def test_lock_of_a_paused_worker_does_not_block_the_others(loader, tmp_path):
    with (tmp_path / "result").open("wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        loader.load_values(1)
    assert loader.computation_count == 1


def test_result_is_returned_when_the_disk_is_full(loader, tmp_path):
    (tmp_path / "result").symlink_to("/dev/full")
    loader.load_values(1)
    assert loader.computation_count == 1

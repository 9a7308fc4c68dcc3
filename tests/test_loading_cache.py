import asyncio

import pytest

from guildhall.errors import UnavailableError
from guildhall.system.loading_cache import LoadingCache


class Loader:
    """Returns the number of loads so far."""

    def __init__(self, failure_count=0):
        self.load_count, self._failure_count = 0, failure_count

    async def __call__(self):
        self.load_count += 1
        await asyncio.sleep(0)
        if self.load_count <= self._failure_count:
            raise UnavailableError("injected failure")
        return self.load_count


def test_concurrent_callers_share_a_load_that_survives_cancellation():
    async def run_callers():
        cache, loader = LoadingCache(1), Loader()
        first, *others = (asyncio.create_task(cache.get_value("key", loader)) for _ in range(3))
        await asyncio.sleep(0)
        first.cancel()
        return await asyncio.gather(*others)

    assert asyncio.run(run_callers()) == [1, 1]


def test_failure_is_not_cached():
    async def load_twice():
        cache, loader = LoadingCache(1), Loader(failure_count=1)
        with pytest.raises(UnavailableError):
            await cache.get_value("key", loader)
        return await cache.get_value("key", loader)

    assert asyncio.run(load_twice()) == 2


def test_least_recently_used_key_is_evicted():
    async def load_keys():
        cache, loader = LoadingCache(2), Loader()
        return [await cache.get_value(key, loader) for key in "abacab"]

    assert asyncio.run(load_keys()) == [1, 2, 1, 3, 1, 4]

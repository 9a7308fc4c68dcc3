import asyncio
import itertools

from guildhall.api import views
from guildhall.api.views import ViewThrottle


def create_throttle(versions):
    async def read_view():
        version = next(versions)
        await asyncio.sleep(0)
        return version

    return ViewThrottle(read_view)


def test_sequential_requests_are_not_delayed(monkeypatch):
    monkeypatch.setattr(views, "READ_INTERVAL_SECONDS", 3600)

    async def read_views():
        throttle = create_throttle(itertools.count())
        async with asyncio.timeout(60):
            return [await throttle.read_view() for _ in range(3)]

    assert asyncio.run(read_views()) == [0, 1, 2]


def test_requests_within_the_interval_share_a_later_read():
    async def read_views():
        throttle, get_time = create_throttle(itertools.count()), asyncio.get_running_loop().time
        start_time = get_time()
        groups = [await asyncio.gather(throttle.read_view(), throttle.read_view()) for _ in range(2)]
        return groups, get_time() - start_time

    groups, elapsed_seconds = asyncio.run(read_views())
    assert groups == [[0, 0], [1, 1]]
    assert elapsed_seconds >= views.READ_INTERVAL_SECONDS

"""Keeps an agent connected to the workers of its member's route."""

import asyncio
import functools
import logging
import random
from collections.abc import Awaitable, Callable, Sequence

from guildhall.config import Endpoint
from guildhall.errors import GuildhallError

MIN_RETRY_SECONDS = 0.25
MAX_RETRY_SECONDS = 4.0
# Between those, the delay is this fraction of the outage so far, which it therefore prolongs by at most that.
RETRY_FRACTION = 0.125
# Multiplies MIN_RETRY_SECONDS while another worker is connected, which serves the member meanwhile.
CONNECTED_RETRY_FACTOR = 4
# Visits that a worker started before it left the route have this long to finish.
DRAIN_SECONDS = 10.0
# While no connected worker knows the route, another worker is asked this often.
SEARCH_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


class Connector:
    """serve_worker connects to an endpoint, calls set_route on each Route and raises when disconnected."""

    def __init__(
        self, seeds: Sequence[Endpoint], serve_worker: Callable[[Endpoint], Awaitable[None]]
    ) -> None:
        self._known_workers = list(seeds)
        self._serve_worker = serve_worker
        self._route: Sequence[Endpoint] = ()
        self._tasks: dict[Endpoint, asyncio.Task[None]] = {}
        # The latest route from each connected worker. One that was paused or cut off sends an outdated one.
        self._routes_by_sender: dict[Endpoint, Sequence[Endpoint]] = {}
        self._drain_timer: asyncio.TimerHandle | None = None
        # The first failure since a worker last sent a route.
        self._failure_time: float | None = None
        self._has_changed = asyncio.Event()
        self._last_error = ""
        # At most one worker, which is dialed only to obtain the route.
        self._searched_workers: list[Endpoint] = []

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._search_route())
            while True:
                self._has_changed.clear()
                for endpoint in sorted(self._choose_workers() - self._tasks.keys(), key=str):
                    self._tasks[endpoint] = task = group.create_task(self._run_connection(endpoint))
                    task.add_done_callback(functools.partial(self._remove_task, endpoint))
                await self._has_changed.wait()

    def add_workers(self, workers: Sequence[Endpoint]) -> None:
        """Make workers candidates for the time when no connected worker knows the route."""
        self._known_workers += [endpoint for endpoint in workers if endpoint not in self._known_workers]

    def set_route(self, sender: Endpoint, route: Sequence[Endpoint]) -> None:
        self._routes_by_sender[sender] = route
        self._failure_time = None
        self._merge_routes()

    def _merge_routes(self) -> None:
        """Use every worker that any connected worker names. Without one, the previous route stays."""
        route = list(dict.fromkeys(each for route in self._routes_by_sender.values() for each in route))
        if not route:
            return
        self._route = route
        self._searched_workers = []
        self.add_workers(route)
        self._has_changed.set()
        if self._drain_timer:
            self._drain_timer.cancel()
        self._drain_timer = asyncio.get_running_loop().call_later(DRAIN_SECONDS, self._leave_other_workers)

    async def _search_route(self) -> None:
        """A worker that is cut off from the leader sends an empty route, although others may be training."""
        empty_route_count = 0
        while True:
            await asyncio.sleep(SEARCH_INTERVAL_SECONDS)
            has_empty_route = bool(self._routes_by_sender) and not any(self._routes_by_sender.values())
            empty_route_count = empty_route_count + 1 if has_empty_route else 0
            candidates = [each for each in self._known_workers if each not in self._tasks]
            if empty_route_count > 1 and candidates:
                for endpoint in self._tasks.keys() & self._searched_workers:
                    self._tasks[endpoint].cancel()
                self._searched_workers = [random.choice(candidates)]
                self._has_changed.set()

    def _choose_workers(self) -> set[Endpoint]:
        """Return the route, plus a random worker while none is connected, as the route may be outdated."""
        workers = {*self._route, *self._searched_workers}
        if not self._routes_by_sender and self._tasks.keys() <= workers:
            workers.add(random.choice(self._known_workers))
        return workers

    async def _run_connection(self, endpoint: Endpoint) -> None:
        try:
            await self._serve_worker(endpoint)
        except GuildhallError as error:
            if str(error) != self._last_error:
                logger.warning("%s", error)
            self._last_error = str(error)
        finally:
            if self._routes_by_sender.pop(endpoint, None):
                self._merge_routes()
        now = asyncio.get_running_loop().time()
        if self._failure_time is None:
            self._failure_time = now
        min_seconds = MIN_RETRY_SECONDS * (CONNECTED_RETRY_FACTOR if self._routes_by_sender else 1)
        delay_seconds = max(min_seconds, RETRY_FRACTION * (now - self._failure_time))
        # Jitter spreads the handshakes of thousands of agents that lost their connections together.
        await asyncio.sleep(min(delay_seconds, MAX_RETRY_SECONDS) * random.uniform(0.5, 1))

    def _remove_task(self, endpoint: Endpoint, _: asyncio.Task[None]) -> None:
        del self._tasks[endpoint]
        self._has_changed.set()

    def _leave_other_workers(self) -> None:
        for endpoint, task in self._tasks.items():
            if endpoint not in self._route:
                task.cancel()

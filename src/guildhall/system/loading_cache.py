"""A bounded cache of immutable values that are loaded asynchronously."""

import asyncio
import functools
from collections import OrderedDict
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

Value = TypeVar("Value")


class LoadingCache(Generic[Value]):
    """Evicts the least recently used key. Concurrent callers share one load, and failures are not kept."""

    def __init__(self, max_size: int) -> None:
        self._max_size = max_size
        self._loads: OrderedDict[Hashable, asyncio.Task[Value]] = OrderedDict()

    async def get_value(self, key: Hashable, load_value: Callable[[], Coroutine[Any, Any, Value]]) -> Value:
        """Unlike with alru_cache, the load continues after its last caller times out, for the retry."""
        load = self._loads.get(key)
        if load is None:
            load = self._loads[key] = asyncio.create_task(load_value())
            load.add_done_callback(functools.partial(self._discard_failure, key))
            if len(self._loads) > self._max_size:
                self._loads.popitem(last=False)
        self._loads.move_to_end(key)
        return await asyncio.shield(load)

    def _discard_failure(self, key: Hashable, load: asyncio.Task[Value]) -> None:
        if (load.cancelled() or load.exception() is not None) and self._loads.get(key) is load:
            del self._loads[key]

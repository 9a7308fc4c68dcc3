"""Groups concurrent requests, so that one etcd transaction serves many callers."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from guildhall.errors import RateLimitError

Request = TypeVar("Request")
Response = TypeVar("Response")

MAX_QUEUED_REQUESTS = 16384


class Batcher(Generic[Request, Response]):
    """Runs one batch at a time. A request only joins a batch that starts after it was submitted.

    process_batch returns a response or an exception for each request; one that it raises reaches all callers.
    """

    def __init__(
        self,
        process_batch: Callable[[Sequence[Request]], Awaitable[Sequence[Response | Exception]]],
        max_batch_size: int = MAX_QUEUED_REQUESTS,
    ) -> None:
        # No batch starts before this time on the event loop's clock.
        self.next_start_time = -math.inf
        self._process_batch = process_batch
        self._max_batch_size = max_batch_size
        self._queue: dict[asyncio.Future[Response], Request] = {}
        self._task: asyncio.Task[None] | None = None

    async def submit_request(self, request: Request) -> Response:
        """Raises RateLimitError when the queue is full. Cancellation withdraws a request that is queued."""
        if len(self._queue) >= MAX_QUEUED_REQUESTS:
            raise RateLimitError(f"{MAX_QUEUED_REQUESTS} requests are already waiting for the ledger")
        future: asyncio.Future[Response] = asyncio.get_running_loop().create_future()
        self._queue[future] = request
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._drain_queue())
        try:
            return await future
        finally:
            self._queue.pop(future, None)

    def close(self) -> None:
        """Cancel the running batch and every waiting caller."""
        for future in self._queue:
            future.cancel()
        if self._task is not None:
            self._task.cancel()

    async def _drain_queue(self) -> None:
        while self._queue:
            if (delay_seconds := self.next_start_time - asyncio.get_running_loop().time()) > 0:
                await asyncio.sleep(delay_seconds)
            futures = list(self._queue)[: self._max_batch_size]
            try:
                await self._run_batch(futures)
            finally:
                for future in futures:
                    future.cancel()

    async def _run_batch(self, futures: Sequence[asyncio.Future[Response]]) -> None:
        try:
            outcomes = await self._process_batch([self._queue.pop(future) for future in futures])
        except Exception as error:
            outcomes = [error] * len(futures)
        for future, outcome in zip(futures, outcomes, strict=True):
            if future.cancelled():
                continue
            if isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome)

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
    """Runs up to max_running_count batches. A request only joins one that starts after it was submitted.

    process_batch returns a response or an exception for each request; one that it raises reaches all callers.
    """

    def __init__(
        self,
        process_batch: Callable[[Sequence[Request]], Awaitable[Sequence[Response | Exception]]],
        max_batch_size: int = MAX_QUEUED_REQUESTS,
        max_running_count: int = 1,
    ) -> None:
        # No batch starts before this time on the event loop's clock.
        self.next_start_time = -math.inf
        self._process_batch = process_batch
        self._max_batch_size = max_batch_size
        self._max_running_count = max_running_count
        self._queue: dict[asyncio.Future[Response], Request] = {}
        # One task per batch. At most one of them is scheduled, and has not taken its requests yet.
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_batch_scheduled = False

    async def submit_request(self, request: Request) -> Response:
        """Raises RateLimitError when the queue is full. Cancellation withdraws a request that is queued."""
        if len(self._queue) >= MAX_QUEUED_REQUESTS:
            raise RateLimitError(f"{MAX_QUEUED_REQUESTS} requests are already waiting for the ledger")
        future: asyncio.Future[Response] = asyncio.get_running_loop().create_future()
        self._queue[future] = request
        self._schedule_batch()
        try:
            return await future
        finally:
            self._queue.pop(future, None)

    def close(self) -> None:
        """Cancel the running batches and every waiting caller."""
        for future in self._queue:
            future.cancel()
        self._queue.clear()
        for task in self._tasks:
            task.cancel()

    def _schedule_batch(self) -> None:
        if self._queue and not self._is_batch_scheduled and len(self._tasks) < self._max_running_count:
            self._is_batch_scheduled = True
            task = asyncio.create_task(self._run_next_batch())
            self._tasks.add(task)
            task.add_done_callback(self._release_task)

    def _release_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        self._schedule_batch()

    async def _run_next_batch(self) -> None:
        if (delay_seconds := self.next_start_time - asyncio.get_running_loop().time()) > 0:
            await asyncio.sleep(delay_seconds)
        self._is_batch_scheduled = False
        futures = list(self._queue)[: self._max_batch_size]
        requests = [self._queue.pop(future) for future in futures]
        self._schedule_batch()
        try:
            if requests:
                await self._answer_requests(futures, requests)
        finally:
            for future in futures:
                future.cancel()

    async def _answer_requests(
        self, futures: Sequence[asyncio.Future[Response]], requests: Sequence[Request]
    ) -> None:
        try:
            outcomes = await self._process_batch(requests)
        except Exception as error:
            outcomes = [error] * len(futures)
        for future, outcome in zip(futures, outcomes, strict=True):
            if future.cancelled():
                continue
            if isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome)

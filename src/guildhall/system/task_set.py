"""The asyncio tasks that outlive the call that started them, and end with their owner."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


class TaskSet:
    """Holds a reference to each running task, because the event loop holds only a weak one."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def start_redundant_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Start a task that nobody awaits if another one answers first. Its exception is not logged."""
        task = self.start_task(coroutine)
        task.add_done_callback(lambda ended: ended.cancelled() or ended.exception())
        return task

    def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def close(self) -> None:
        """Cancel all tasks and wait until they have ended."""
        self.cancel_tasks()
        await asyncio.gather(*self._tasks, return_exceptions=True)

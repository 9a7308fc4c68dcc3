"""The concurrent attempts of one hedged request. The caller chooses their targets and the hedge delay."""

import asyncio
from typing import Any, Generic, NamedTuple, TypeVar

Target = TypeVar("Target")
Result = TypeVar("Result")


class Answer(NamedTuple, Generic[Target, Result]):
    target: Target
    result: Result


class HedgedRequest(Generic[Target, Result]):
    """Cancels no attempt, because that can close a connection. The caller may cancel those in pending."""

    def __init__(self, *retryable_errors: type[Exception]) -> None:
        # In the order of their start. Includes the attempts that have ended but were not yet popped.
        self.pending: dict[asyncio.Task[Result], Target] = {}
        self.errors: list[tuple[Target, Exception]] = []
        self._retryable_errors = retryable_errors

    def add_attempt(self, target: Target, attempt: asyncio.Task[Result]) -> None:
        self.pending[attempt] = target

    async def wait_for_attempt(
        self, timeout_seconds: float | None = None, interrupt: asyncio.Future[Any] | None = None
    ) -> bool:
        """Return True when a pending attempt has ended, or False after timeout_seconds or interrupt."""
        awaited = [*self.pending, interrupt] if interrupt else [*self.pending]
        await asyncio.wait(awaited, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
        return any(attempt.done() for attempt in self.pending)

    def pop_answer(self) -> Answer[Target, Result] | None:
        """Remove ended attempts from pending, up to the first that has a result.

        Appends their retryable errors to errors, and raises any other error.
        """
        for attempt in [attempt for attempt in self.pending if attempt.done()]:
            target = self.pending.pop(attempt)
            try:
                return Answer(target, attempt.result())
            except self._retryable_errors as error:
                self.errors.append((target, error))
        return None

    async def wait_for_answer(self) -> Answer[Target, Result] | None:
        """Return the first answer of the pending attempts, or None if all of them fail."""
        while self.pending:
            await self.wait_for_attempt()
            if answer := self.pop_answer():
                return answer
        return None

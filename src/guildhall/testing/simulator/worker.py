"""What the production WorkerServer runs on: a scoring queue without processes, and observable memory."""

import asyncio
import pickle
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

from guildhall.dataplane.arena import Arena, Shared
from guildhall.dataplane.models import ModelState
from guildhall.errors import GuildhallError
from guildhall.formats.weights import Vector
from guildhall.scoring.pipes import Priority
from guildhall.scoring.queue import ScoringQueue
from guildhall.scoring.scorer import create_relayed_error
from guildhall.testing.simulator.backend import get_flat_model
from guildhall.testing.simulator.network import Process

T = TypeVar("T")

MAX_URGENT_JOB_SECONDS = 0.03
TOKEN_BYTES = 8


class ObservedArena(Arena):
    """The production arena. It passes the weights of each model that it shares to on_model."""

    def __init__(self, on_model: Callable[[Vector], None]) -> None:
        super().__init__()
        self._on_model = on_model
        self._models: weakref.WeakSet[Shared[Any]] = weakref.WeakSet()

    def share_value(self, value: T) -> Shared[T]:
        shared = super().share_value(value)
        if isinstance(value, ModelState):
            self._on_model(value.weights)
            self._models.add(shared)
        return shared

    def reuse_model_slots(self) -> None:
        """Give readers the view that they have if they were paused while every model's slot was reused."""
        while self._models:
            model = self._models.pop()
            offset = model.handle.offset
            weights = model.value.weights
            self._memory[offset : offset + TOKEN_BYTES] = bytes(TOKEN_BYTES)
            start = self._memory.find(weights.tobytes(), offset)
            self._memory[start : start + weights.nbytes] = (weights + 1).tobytes()


class SimulatedQueue(ScoringQueue):
    """Runs jobs in a random order. One fails with the given probability, as if it killed every scorer."""

    def __init__(
        self, process: Process, max_job_seconds: float, get_failure_probability: Callable[[], float]
    ) -> None:
        self._process = process
        self._random = process.scheduler.random
        self._max_job_seconds = max_job_seconds
        self._get_failure_probability = get_failure_probability
        self._scorer_arena = Arena()

    def run_job(
        self, priority: Priority, function: Callable[..., T], *arguments: object
    ) -> asyncio.Future[T]:
        result: asyncio.Future[T] = self._process.create_future()
        max_seconds = MAX_URGENT_JOB_SECONDS if priority is Priority.URGENT else self._max_job_seconds
        delay_seconds = self._random.uniform(0, max_seconds)
        timer = self._process.call_later(delay_seconds, self._finish_job, result, function, arguments)
        result.add_done_callback(lambda _: timer.cancel())
        return result

    def run_shared_job(
        self, priority: Priority, function: Callable[..., T], *arguments: object
    ) -> asyncio.Future[Shared[T]]:
        def share_result(*job_arguments: object) -> Shared[T]:
            return self._scorer_arena.share_value(function(*job_arguments))

        return self.run_job(priority, share_result, *arguments)

    def _finish_job(
        self, result: asyncio.Future[T], function: Callable[..., T], arguments: tuple[object, ...]
    ) -> None:
        if result.done():
            return
        try:
            if self._random.random() < self._get_failure_probability():
                raise GuildhallError("simulated scorer failure")
            # Like a scorer, the job receives only handles, which keep no slot allocated.
            result.set_result(function(get_flat_model(), *pickle.loads(pickle.dumps(arguments))))
        except GuildhallError as error:
            result.set_exception(create_relayed_error(error))

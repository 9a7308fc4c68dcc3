"""Distributes loss evaluations over scorer processes, in submission order.

Each scorer has private shared-memory slots, and a slot is rewritten only after its scorer has answered. A
paused scorer therefore never reads another job's tensor. Its jobs are repeated on a sibling, and it is
replaced if it stays silent.
"""

import asyncio
import contextlib
import logging
import mmap
import multiprocessing
import os
import socket
import time
from collections import deque
from dataclasses import dataclass

import msgspec
import numpy as np
import psutil
from numpy.typing import NDArray

from guildhall.computation_runner import ComputationRunner
from guildhall.data.batch import Batch, encode_batch
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel
from guildhall.worker.scorer import REQUEST_HEADER, ScorerRequest, run_scorer
from guildhall.worker.scorer_priority import NORMAL_PRIORITY_SECONDS, wait_for_starvation

# The second slot keeps a scorer busy while the worker handles its previous reply.
SLOT_COUNT = 2
MIN_HEDGE_SECONDS = 0.5
HEDGE_FACTOR = 10
INITIAL_REPLY_TIMEOUT_SECONDS = 60.0
RESTART_DELAY_SECONDS = 0.2

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ScorerTask:
    """An evaluation at weights + update. ScorerRequest describes rows and gradient_weights."""

    validation_set: Batch
    weights: Vector
    update: Vector | None = None
    rows: tuple[int, ...] | None = None
    gradient_weights: bytes | None = None

    @property
    def loss_count(self) -> int:
        return 1 if self.gradient_weights else len(self.rows or self.validation_set)


# The losses, and the gradient, which is empty unless it was requested.
ScorerResult = tuple[NDArray[np.float64], Vector]


@dataclass(frozen=True, eq=False)
class _Request:
    task: ScorerTask
    result: asyncio.Future[ScorerResult]


class ScorerPool:
    """runner must run all of the worker's computations, so that none of them holds a lock at a fork."""

    def __init__(self, model: FlatModel, scorer_count: int, runner: ComputationRunner) -> None:
        self._model = model
        self._scorer_count = scorer_count
        self._runner = runner
        # Bounded by the orchestrator's max_steps_in_flight times the shard size.
        self._queue: deque[_Request] = deque()
        self._has_requests = asyncio.Event()
        self._durations: deque[float] = deque([0.0], maxlen=32)
        self._reply_timeout_seconds = INITIAL_REPLY_TIMEOUT_SECONDS
        self._low_priority_time = 0.0

    async def run(self) -> None:
        await asyncio.gather(*(self._supervise_scorer() for _ in range(self._scorer_count)))

    async def run_task(self, task: ScorerTask, *, is_urgent: bool = False) -> ScorerResult:
        request = _Request(task, asyncio.get_running_loop().create_future())
        self._queue.insert(0 if is_urgent else len(self._queue), request)
        self._has_requests.set()
        return await request.result

    async def _supervise_scorer(self) -> None:
        while True:
            await self._run_scorer()
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def _run_scorer(self) -> None:
        """Fork a scorer and send it requests until it fails or is starved."""
        memory = mmap.mmap(-1, SLOT_COUNT * self._model.initial_weights.nbytes)
        slots = np.frombuffer(memory, np.float32).reshape(SLOT_COUNT, -1)
        parent_socket, child_socket = socket.socketpair()
        arguments = self._model, slots, child_socket, os.getpid(), self._low_priority_time
        process = multiprocessing.get_context("fork").Process(target=run_scorer, args=arguments, daemon=True)
        with child_socket:
            await self._runner.run_computation("fork", process.start)
        reader, writer = await asyncio.open_unix_connection(sock=parent_socket)
        sent: deque[_Request] = deque()
        monitor = asyncio.create_task(self._disconnect_when_starved(process.pid, writer))
        try:
            await self._feed_scorer(slots, reader, writer, sent)
        except (EOFError, OSError) as error:
            logger.warning("replacing scorer pid=%s: %r", process.pid, error)
        finally:
            monitor.cancel()
            process.kill()
            writer.close()
            self._requeue_requests(sent)

    async def _disconnect_when_starved(self, pid: int | None, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            await wait_for_starvation(psutil.Process(pid))
            logger.warning("scorer pid=%s is starved, because other processes use every core", pid)
            self._low_priority_time = time.monotonic() + NORMAL_PRIORITY_SECONDS
            writer.transport.abort()

    async def _feed_scorer(
        self, slots: Vector, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, sent: deque[_Request]
    ) -> None:
        request_count, validation_set = 0, None
        while True:
            while len(sent) < SLOT_COUNT and (request := self._take_request(sent)):
                task, slot_index = request.task, request_count % SLOT_COUNT
                np.add(task.weights, 0 if task.update is None else task.update, out=slots[slot_index])
                encoded_set = (
                    None if task.validation_set is validation_set else encode_batch(task.validation_set)
                )
                body = msgspec.msgpack.encode(
                    ScorerRequest(slot_index, encoded_set, task.rows, task.gradient_weights)
                )
                sent.append(request)
                if writer.is_closing():
                    raise EOFError("the scorer closed its socket")
                writer.write(REQUEST_HEADER.pack(len(body)) + body)
                request_count, validation_set = request_count + 1, task.validation_set
            if not sent:
                self._has_requests.clear()
                await self._has_requests.wait()
                continue
            losses = await self._receive_losses(reader, sent)
            slot = slots[(request_count - len(sent)) % SLOT_COUNT]
            if not (request := sent.popleft()).result.done():
                request.result.set_result(
                    (losses, (slot if request.task.gradient_weights else slot[:0]).copy())
                )

    def _take_request(self, sent: deque[_Request]) -> _Request | None:
        """Return the oldest request not in sent. A busy scorer leaves one request for each of the others."""
        while len(self._queue) >= (self._scorer_count if sent else 1):
            request = self._queue.popleft()
            if not request.result.done() and request not in sent:
                return request
        return None

    async def _receive_losses(
        self, reader: asyncio.StreamReader, sent: deque[_Request]
    ) -> NDArray[np.float64]:
        start_time = time.monotonic()
        hedge_seconds = max(MIN_HEDGE_SECONDS, HEDGE_FACTOR * min(self._durations))
        hedge_timer = asyncio.get_running_loop().call_later(hedge_seconds, self._requeue_requests, sent)
        try:
            async with asyncio.timeout(self._reply_timeout_seconds):
                reply = await reader.readexactly(sent[0].task.loss_count * np.float64().itemsize)
        except TimeoutError:
            # A large model may need longer than the timeout for a single evaluation.
            self._reply_timeout_seconds *= 2
            raise
        finally:
            hedge_timer.cancel()
        self._durations.append(time.monotonic() - start_time)
        return np.frombuffer(reply)

    def _requeue_requests(self, requests: deque[_Request]) -> None:
        self._queue.extendleft(reversed(requests))
        self._has_requests.set()

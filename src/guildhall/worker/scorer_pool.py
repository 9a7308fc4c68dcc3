"""Distributes loss evaluations over scorer processes, in submission order.

Each scorer has private shared-memory slots, and a slot is rewritten only after its scorer has answered. A
paused scorer therefore never reads another job's tensor. Its jobs are repeated on a sibling, and it is
replaced if it stays silent.
"""

import asyncio
import logging
import mmap
import multiprocessing
import os
import socket
import time
from collections import deque
from concurrent.futures import Executor
from dataclasses import dataclass

import numpy as np

from guildhall.accounting.weights import Vector
from guildhall.models.flat import FlatModel
from guildhall.worker.actions import LossJob
from guildhall.worker.scorer import REPLY, REQUEST_HEADER, run_scorer

# The second slot keeps a scorer busy while the worker handles its previous reply.
SLOT_COUNT = 2
MIN_HEDGE_SECONDS = 0.5
HEDGE_FACTOR = 10
INITIAL_REPLY_TIMEOUT_SECONDS = 60.0
RESTART_DELAY_SECONDS = 0.2

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Request:
    job: LossJob
    validation_set: bytes
    result: asyncio.Future[float]


class ScorerPool:
    """fork_executor must be the only thread that runs PyTorch, so that no PyTorch lock is held at a fork."""

    def __init__(self, model: FlatModel, scorer_count: int, fork_executor: Executor) -> None:
        self._model = model
        self._scorer_count = scorer_count
        self._fork_executor = fork_executor
        # Bounded by the orchestrator's max_steps_in_flight times the shard size.
        self._queue: deque[_Request] = deque()
        self._has_requests = asyncio.Event()
        self._durations: deque[float] = deque([0.0], maxlen=32)
        self._reply_timeout_seconds = INITIAL_REPLY_TIMEOUT_SECONDS

    async def run(self) -> None:
        await asyncio.gather(*(self._supervise_scorer() for _ in range(self._scorer_count)))

    async def compute_loss(self, job: LossJob, validation_set: bytes) -> float:
        request = _Request(job, validation_set, asyncio.get_running_loop().create_future())
        self._queue.append(request)
        self._has_requests.set()
        return await request.result

    async def _supervise_scorer(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            memory = mmap.mmap(-1, SLOT_COUNT * self._model.initial_weights.nbytes)
            slots = np.frombuffer(memory, np.float32).reshape(SLOT_COUNT, -1)
            parent_socket, child_socket = socket.socketpair()
            process = multiprocessing.get_context("fork").Process(
                target=run_scorer, args=(self._model, slots, child_socket, os.getpid()), daemon=True
            )
            with child_socket:
                await loop.run_in_executor(self._fork_executor, process.start)
            reader, writer = await asyncio.open_unix_connection(sock=parent_socket)
            sent: deque[_Request] = deque()
            try:
                await self._feed_scorer(slots, reader, writer, sent)
            except (EOFError, OSError) as error:
                logger.warning("replacing scorer pid=%s: %r", process.pid, error)
            finally:
                process.kill()
                writer.close()
                self._requeue_requests(sent)
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    async def _feed_scorer(
        self, slots: Vector, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, sent: deque[_Request]
    ) -> None:
        slot_index, validation_sha256 = 0, ""
        while True:
            while len(sent) < SLOT_COUNT and (request := self._take_request(is_idle=not sent)):
                job = request.job
                np.add(job.weights, 0 if job.update is None else job.update, out=slots[slot_index])
                body = b"" if job.validation_set == validation_sha256 else request.validation_set
                sent.append(request)
                if writer.is_closing():
                    raise EOFError("the scorer closed its socket")
                writer.write(REQUEST_HEADER.pack(slot_index, len(body)) + body)
                slot_index, validation_sha256 = (slot_index + 1) % SLOT_COUNT, job.validation_set
            if not sent:
                self._has_requests.clear()
                await self._has_requests.wait()
                continue
            loss = await self._receive_loss(reader, sent)
            if not (result := sent.popleft().result).done():
                result.set_result(loss)

    def _take_request(self, *, is_idle: bool) -> _Request | None:
        """Return the oldest request. A busy scorer leaves one request for each of the others."""
        while len(self._queue) >= (1 if is_idle else self._scorer_count):
            request = self._queue.popleft()
            if not request.result.done():
                return request
        return None

    async def _receive_loss(self, reader: asyncio.StreamReader, sent: deque[_Request]) -> float:
        start_time = time.monotonic()
        hedge_seconds = max(MIN_HEDGE_SECONDS, HEDGE_FACTOR * min(self._durations))
        hedge_timer = asyncio.get_running_loop().call_later(hedge_seconds, self._requeue_requests, sent)
        try:
            async with asyncio.timeout(self._reply_timeout_seconds):
                reply = await reader.readexactly(REPLY.size)
        except TimeoutError:
            # A large model may need longer than the timeout for a single evaluation.
            self._reply_timeout_seconds *= 2
            raise
        finally:
            hedge_timer.cancel()
        self._durations.append(time.monotonic() - start_time)
        return float(REPLY.unpack(reply)[0])

    def _requeue_requests(self, requests: deque[_Request]) -> None:
        self._queue.extendleft(reversed(requests))
        self._has_requests.set()

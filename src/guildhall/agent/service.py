"""Answers the requests of the workers that an agent is connected to."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from guildhall.agent.connector import Connector
from guildhall.agent.visits import VisitRunner
from guildhall.computation_runner import MAX_INLINE_SECONDS, ComputationRunner
from guildhall.config import AgentConfig, Endpoint
from guildhall.data.consent import get_disclosure
from guildhall.data.sources import DatasetChangedError
from guildhall.errors import GuildhallError
from guildhall.formats.wire.agent_messages import (
    BackwardRequest,
    ForwardReply,
    ForwardRequest,
    Ping,
    Pong,
    Route,
    VisitFailed,
)
from guildhall.formats.wire.step_messages import Message
from guildhall.transport.agent_handshake import connect_to_worker, receive_request
from guildhall.transport.connection import Connection

# Receiving pauses while this many requests are unanswered.
MAX_CONCURRENT_REQUESTS = 32
EXCLUSION_WARNING_INTERVAL_SECONDS = 60.0

# Maps a request and its reply to the messages to send instead of that reply.
ReplyInterceptor = Callable[[Message, Message], Awaitable[Sequence[Message]]]

logger = logging.getLogger(__name__)


class AgentService:
    def __init__(
        self,
        config: AgentConfig,
        runner: VisitRunner,
        computations: ComputationRunner,
        intercept_reply: ReplyInterceptor | None,
    ) -> None:
        self._config = config
        self._runner = runner
        self._computations = computations
        self._intercept_reply = intercept_reply
        self._connector = Connector(config.workers, self._serve_worker)
        self._request_limit = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        self._tasks = asyncio.TaskGroup()
        self._next_warning_time = time.monotonic()

    async def run(self) -> None:
        """Serve until the data files change, which raises DatasetChangedError in an ExceptionGroup."""
        async with self._tasks:
            await self._connector.run()

    async def _serve_worker(self, endpoint: Endpoint) -> None:
        hello = replace(self._runner.hello, discloses_to_members=get_disclosure(self._config) == "members")
        with contextlib.closing(await connect_to_worker(endpoint, self._config.tls, hello)) as connection:
            while True:
                request = await receive_request(connection)
                if isinstance(request, Route):
                    self._connector.set_route(endpoint, request.workers)
                else:
                    await self._request_limit.acquire()
                    self._tasks.create_task(self._answer_request(connection, request))

    async def _answer_request(
        self, connection: Connection, request: ForwardRequest | BackwardRequest | Ping
    ) -> None:
        start_time = time.monotonic()
        reply = await self._compute_reply(request)
        if isinstance(reply, ForwardReply):
            reply = replace(reply, busy_seconds=time.monotonic() - start_time)
        for message in await self._intercept_reply(request, reply) if self._intercept_reply else [reply]:
            connection.send_message(message)
        self._request_limit.release()

    async def _compute_reply(self, request: ForwardRequest | BackwardRequest | Ping) -> Message:
        if isinstance(request, Ping):
            if request.is_excluded:
                self._log_exclusion()
            return Pong(request.send_time)
        try:
            if (
                self._runner.estimate_seconds(request) <= MAX_INLINE_SECONDS
                and self._computations.is_thread_idle
            ):
                return self._runner.run_request(request)
            return await self._computations.run_computation(None, lambda: self._runner.run_request(request))
        except DatasetChangedError:
            raise
        except GuildhallError as error:
            logger.warning("visit of step=%d failed: %s", request.visit.identity.step, error)
            return VisitFailed(request.visit)

    def _log_exclusion(self) -> None:
        if time.monotonic() >= self._next_warning_time:
            self._next_warning_time = time.monotonic() + EXCLUSION_WARNING_INTERVAL_SECONDS
            logger.warning(
                "this node answers too late, so it is not visited and earns nothing until it recovers; "
                "check its load and its network latency to the workers"
            )

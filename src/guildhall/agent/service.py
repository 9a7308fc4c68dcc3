"""Answers the requests of the workers that an agent is connected to."""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine

from msgspec.structs import replace

from guildhall.agent.connector import Connector
from guildhall.agent.known_workers import get_known_workers
from guildhall.agent.probe_checks import ProbeChecker
from guildhall.agent.visits import VisitRunner
from guildhall.config import AgentConfig, Endpoint
from guildhall.data.sources import DatasetChangedError
from guildhall.errors import GuildhallError, ProfileRefusedError
from guildhall.system.computation_runner import MAX_INLINE_SECONDS, ComputationRunner
from guildhall.transport.agent_handshake import (
    AGENT_CHANNEL,
    connect_to_worker,
    receive_first_route,
    receive_request,
)
from guildhall.transport.connection import Connection
from guildhall.wire.agent_messages import (
    FirstReply,
    FirstRequest,
    Ping,
    Pong,
    Receiving,
    Route,
    ShareReply,
    TrialReply,
    TrialRequest,
    VetoReply,
    VisitFailed,
    VisitRequest,
)
from guildhall.wire.model_messages import ModelUpdate
from guildhall.wire.step_messages import Message

# Receiving pauses while this many requests are unanswered.
MAX_CONCURRENT_REQUESTS = 32
EXCLUSION_WARNING_INTERVAL_SECONDS = 60.0
# After a reply that took this long, the next runs on the thread, so that pings are answered meanwhile. The
# estimate of a request covers neither a slow disk nor long rows.
MAX_BLOCKING_SECONDS = 0.25

# Receives a request, its reply and the function that sends a message. It may call that function at any time.
ReplyInterceptor = Callable[[Message, Message, Callable[[Message], None]], None]

logger = logging.getLogger(__name__)


def _get_arrival_time(connection: Connection, request: Message) -> float:
    """The wait of a visit's first request for this process is part of its reply's busy_seconds."""
    queue_seconds = connection.measure_queue_seconds() if isinstance(request, FirstRequest) else 0.0
    return time.monotonic() - queue_seconds


class AgentService:
    def __init__(
        self,
        config: AgentConfig,
        runner: VisitRunner,
        computations: ComputationRunner,
        check_consent: Callable[[], None],
        intercept_reply: ReplyInterceptor | None,
        log_reply: Callable[[VisitRequest, Message], None] = lambda *_: None,
        check_request: Callable[[VisitRequest], None] = lambda _: None,
    ) -> None:
        """check_consent precedes each message. An error from it withholds the message, and ends run."""
        self._check_consent = check_consent
        self._check_request = check_request
        self._config = config
        self._runner = runner
        self._computations = computations
        self._intercept_reply = intercept_reply
        self._log_reply = log_reply
        self._known_workers = get_known_workers(config)
        self._connector = Connector(self._known_workers.list_workers(), self._serve_worker)
        self._request_limit = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        self._tasks = asyncio.TaskGroup()
        self._errors: asyncio.Queue[Exception] = asyncio.Queue()
        self._threaded_request_count = 0
        self._reply_seconds = 0.0
        self._next_warning_time = time.monotonic()

    async def run(self) -> None:
        """Serve until the data files change, which raises DatasetChangedError in an ExceptionGroup."""
        async with self._tasks:
            self._tasks.create_task(self._connector.run())
            raise await self._errors.get()

    def _start_task(self, coroutine: Coroutine[object, object, None]) -> None:
        """A connection can still deliver requests while run is ending. They get no reply."""
        try:
            self._tasks.create_task(coroutine)
        except RuntimeError:
            coroutine.close()

    async def _serve_worker(self, endpoint: Endpoint) -> None:
        connection = await connect_to_worker(
            endpoint, self._config.tls, self._runner.hello, AGENT_CHANNEL, self._check_consent
        )
        with contextlib.closing(connection):
            self._follow_route(endpoint, await receive_first_route(connection))
            connection.offer_messages(functools.partial(self._answer_inline, connection))
            connection.report_transfers(lambda: self._send_with_consent(connection, Receiving()))
            while True:
                request = await receive_request(connection)
                if isinstance(request, Route):
                    self._follow_route(endpoint, request)
                elif isinstance(request, Ping):
                    self._answer_ping(connection, request)
                elif isinstance(request, ModelUpdate):
                    self._runner.receive_model(request)
                elif isinstance(request, TrialRequest):
                    self._start_trial_reply(connection, request)
                elif not self._answer_inline(connection, request):
                    arrival_time = _get_arrival_time(connection, request)
                    await self._request_limit.acquire()
                    self._threaded_request_count += 1
                    self._start_task(self._answer_on_thread(connection, request, arrival_time))

    def _follow_route(self, endpoint: Endpoint, route: Route) -> None:
        self._known_workers.add_workers([*route.all_workers, *route.workers])
        self._connector.add_workers(route.all_workers)
        self._connector.set_route(endpoint, route.workers)

    def _answer_ping(self, connection: Connection, ping: Ping) -> None:
        if ping.is_excluded:
            self._log_exclusion()
        self._send_reply(connection, ping, Pong(ping.send_time), time.monotonic())

    def _start_trial_reply(self, connection: Connection, request: TrialRequest) -> None:
        async def send_reply(reply: Awaitable[TrialReply]) -> None:
            self._send_with_consent(connection, await reply)

        if responder := self._runner.trial_responder:
            self._start_task(send_reply(responder.start_reply(request)))

    def _answer_inline(self, connection: Connection, request: Message) -> bool:
        """Answer request if it is a short pass, a Ping or a ModelUpdate, and return whether it was.

        An agent wakes with cold caches, so creating and scheduling a task would take about 0.2 ms.
        """
        if isinstance(request, ModelUpdate):
            self._runner.receive_model(request)
            return True
        if isinstance(request, Ping):
            self._answer_ping(connection, request)
            return True
        if (
            not isinstance(request, VisitRequest)
            or self._threaded_request_count
            or self._reply_seconds > MAX_BLOCKING_SECONDS
            or self._runner.estimate_seconds(request) > MAX_INLINE_SECONDS
            or not self._computations.is_thread_idle
        ):
            return False
        arrival_time = _get_arrival_time(connection, request)
        try:
            self._send_reply(connection, request, self._compute_reply(request), arrival_time)
        except Exception as error:
            self._errors.put_nowait(error)
        return True

    async def _answer_on_thread(
        self, connection: Connection, request: VisitRequest, arrival_time: float
    ) -> None:
        reply = await self._computations.run_computation(None, lambda: self._compute_reply(request))
        self._send_reply(connection, request, reply, arrival_time)
        self._threaded_request_count -= 1
        self._request_limit.release()

    def _compute_reply(self, request: VisitRequest) -> Message:
        try:
            self._check_request(request)
            start_time = time.monotonic()
            reply = self._runner.run_request(request)
            self._reply_seconds = time.monotonic() - start_time
            self._log_reply(request, reply)
            return reply
        except DatasetChangedError:
            raise
        except ProfileRefusedError as error:
            logger.error("refused the visit of step=%d: %s", request.visit.identity.step, error)
            return VisitFailed(request.visit, is_refusal=True)
        except GuildhallError as error:
            logger.warning("visit of step=%d failed: %s", request.visit.identity.step, error)
            return VisitFailed(request.visit)

    def _send_reply(
        self, connection: Connection, request: Message, reply: Message, arrival_time: float
    ) -> None:
        if isinstance(reply, FirstReply):
            reply = replace(reply, busy_seconds=time.monotonic() - arrival_time)
        if self._intercept_reply:
            self._intercept_reply(request, reply, functools.partial(self._send_with_consent, connection))
        else:
            self._send_with_consent(connection, reply)
        checker = self._runner.probe_checker if isinstance(reply, ShareReply | VetoReply) else None
        if checker and checker.has_drawn_probes:
            self._start_task(self._check_drawn_probes(checker))

    async def _check_drawn_probes(self, checker: ProbeChecker) -> None:
        """A request that arrives meanwhile runs before the next part."""
        while checker.has_drawn_probes:
            await self._computations.run_computation(None, checker.advance_drawn_probes)

    def _send_with_consent(self, connection: Connection, message: Message) -> None:
        try:
            self._check_consent()
        except Exception as error:
            self._errors.put_nowait(error)
        else:
            connection.send_message(message)

    def _log_exclusion(self) -> None:
        if time.monotonic() >= self._next_warning_time:
            self._next_warning_time = time.monotonic() + EXCLUSION_WARNING_INTERVAL_SECONDS
            logger.warning(
                "this node answers too late, so it is not visited and earns nothing until it recovers; "
                "check its load and its network latency to the workers"
            )

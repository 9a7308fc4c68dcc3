"""Concurrent requests and responses over one connection."""

import asyncio
import itertools
import logging
import ssl
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, Generic, TypeVar

import msgspec

from guildhall.config import Endpoint
from guildhall.errors import GuildhallError, UnavailableError
from guildhall.transport.connection import (
    Channel,
    Connection,
    ConnectionClosedError,
    ProtocolError,
    open_connection,
    serve_connections,
)
from guildhall.transport.tls import PeerIdentity
from guildhall.wire.protocols import WireProtocol

T = TypeVar("T")

# A server refuses further requests with UnavailableError. The bound is per peer name, so that one busy
# client cannot starve the others, and reconnecting does not reset it.
MAX_REQUESTS_PER_PEER = 512
# A TLS handshake takes several round trips, so it gets a multiple of idle_timeout_seconds.
CONNECT_TIMEOUT_FACTOR = 3

logger = logging.getLogger(__name__)


class Request(msgspec.Struct, Generic[T], frozen=True, array_like=True):
    request_id: int
    body: T


class Response(msgspec.Struct, Generic[T], frozen=True, array_like=True):
    request_id: int
    body: T
    # The name of a direct subclass of GuildhallError, or None on success.
    error_name: str | None = None
    error_message: str = ""


class RpcClient:
    """Calls one server. Connects on demand, and again at the first call after a connection failure."""

    def __init__(
        self,
        endpoint: Endpoint,
        context: ssl.SSLContext,
        protocol: WireProtocol,
        peer_role: str,
        idle_timeout_seconds: float,
    ) -> None:
        self.endpoint = endpoint
        self._context = context
        self._peer_role = peer_role
        self._channel = Channel(
            protocol, msgspec.msgpack.Decoder(Response[msgspec.Raw]), idle_timeout_seconds
        )
        self._request_ids = itertools.count()
        self._pending: dict[int, tuple[Request[Any], asyncio.Future[Response[msgspec.Raw]]]] = {}
        self._connection: Connection | None = None
        self._connection_task: asyncio.Task[None] | None = None

    async def call(self, request: object, response_type: type[T], timeout_seconds: float) -> T:
        """Send request at most once and return the response.

        Raises the handler's GuildhallError, or UnavailableError if the outcome is unknown.
        """
        message = Request(next(self._request_ids), request)
        future: asyncio.Future[Response[msgspec.Raw]] = asyncio.Future()
        self._pending[message.request_id] = (message, future)
        try:
            if self._connection:
                self._connection.send_message(message)
            elif not self._connection_task:
                self._connection_task = asyncio.create_task(self._run_connection())
            async with asyncio.timeout(timeout_seconds):
                response = await future
        except TimeoutError:
            raise UnavailableError(
                f"{self.endpoint.name} did not answer {type(request).__name__} "
                f"within timeout_seconds={timeout_seconds:g}"
            ) from None
        finally:
            self._pending.pop(message.request_id, None)
        return self._decode_response(response, response_type)

    def send_notification(self, request: object) -> None:
        """Send request if the connection is open, and ignore the response."""
        if self._connection:
            self._connection.send_message(Request(next(self._request_ids), request))

    def send_probe(self, due_time: float, handle_reply: Callable[[float, float], None]) -> None:
        """Call Connection.send_probe if the connection is open."""
        if self._connection:
            self._connection.send_probe(due_time, handle_reply)

    def close(self) -> None:
        """Close the connection. Pending calls raise ConnectionClosedError."""
        if self._connection_task:
            self._connection_task.cancel()
        self._reset_connection(f"connection to {self.endpoint.name}: closed locally")

    def _decode_response(self, response: Response[msgspec.Raw], response_type: type[T]) -> T:
        if response.error_name is not None:
            raise create_named_error(response.error_name, response.error_message)
        try:
            return msgspec.msgpack.decode(response.body, type=response_type)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"malformed response from {self.endpoint.name}: {error}") from error

    async def _run_connection(self) -> None:
        timeout_seconds = CONNECT_TIMEOUT_FACTOR * self._channel.idle_timeout_seconds
        try:
            connection = self._connection = await open_connection(
                self.endpoint, self._context, self._peer_role, self._channel, timeout_seconds
            )
            self._send_pending_requests(connection)
            while True:
                self._complete_call(await connection.receive_message())
        except ConnectionClosedError as error:
            self._reset_connection(str(error))

    def _send_pending_requests(self, connection: Connection) -> None:
        for message, future in self._pending.values():
            if not future.done():
                try:
                    connection.send_message(message)
                except (TypeError, OverflowError) as encoding_error:
                    future.set_exception(encoding_error)

    def _complete_call(self, response: Response[msgspec.Raw]) -> None:
        _, future = self._pending.get(response.request_id, (None, None))
        if future and not future.done():
            future.set_result(response)

    def _reset_connection(self, reason: str) -> None:
        if self._connection:
            self._connection.close()
        self._connection = self._connection_task = None
        for _, future in self._pending.values():
            if not future.done():
                future.set_exception(ConnectionClosedError(reason))
                # Marks the exception as retrieved, because the caller may be cancelled before it resumes.
                future.exception()


def get_error_name(error: GuildhallError) -> str:
    """Return the name of the direct subclass of GuildhallError under which error is sent to a peer."""
    bases = [base for base in GuildhallError.__subclasses__() if isinstance(error, base)]
    return (bases[0] if bases else GuildhallError).__name__


def create_named_error(error_name: str, message: str) -> GuildhallError:
    error_types = {error_type.__name__: error_type for error_type in GuildhallError.__subclasses__()}
    return error_types.get(error_name, GuildhallError)(message)


def _create_error_response(request_id: int, error: GuildhallError) -> Response[None]:
    return Response(request_id, None, get_error_name(error), str(error))


async def serve_rpc(
    host: str,
    port: int,
    context: ssl.SSLContext,
    protocol: WireProtocol,
    request_type: Any,
    peer_roles: Iterable[str],
    handle_request: Callable[[Any, PeerIdentity], Awaitable[object]],
    idle_timeout_seconds: float,
) -> None:
    """Answer requests of request_type (a Struct or a tagged union) from peer_roles, until cancelled.

    Handlers start in arrival order and run concurrently. A handler runs to completion even if its caller
    disconnects or times out, so it must bound its own waits.
    """
    tasks: set[asyncio.Task[None]] = set()
    request_counts: Counter[str] = Counter()

    async def answer_request(connection: Connection, request: Request[Any]) -> None:
        try:
            body = await handle_request(request.body, connection.peer)
            connection.send_message(Response(request.request_id, body))
        except GuildhallError as error:
            connection.send_message(_create_error_response(request.request_id, error))
        except Exception as error:
            logger.exception("%s from peer=%s failed", type(request.body).__name__, connection.peer.name)
            failure = UnavailableError(f"{type(request.body).__name__} failed on the server: {error!r}")
            connection.send_message(_create_error_response(request.request_id, failure))
        finally:
            request_counts[connection.peer.name] -= 1

    def start_request(connection: Connection, request: Request[Any]) -> None:
        if request_counts[connection.peer.name] >= MAX_REQUESTS_PER_PEER:
            error = UnavailableError(
                f"peer={connection.peer.name} has more than {MAX_REQUESTS_PER_PEER} concurrent requests"
            )
            connection.send_message(_create_error_response(request.request_id, error))
            return
        request_counts[connection.peer.name] += 1
        task = asyncio.create_task(answer_request(connection, request))
        tasks.add(task)
        task.add_done_callback(tasks.discard)

    async def receive_requests(connection: Connection) -> None:
        while True:
            start_request(connection, await connection.receive_message())

    channel = Channel(protocol, msgspec.msgpack.Decoder(Request[request_type]), idle_timeout_seconds)
    try:
        await serve_connections(host, port, context, dict.fromkeys(peer_roles, channel), receive_requests)
    finally:
        for task in tasks:
            task.cancel()

"""Opens an agent's session with one worker."""

import contextlib
import functools
import ssl
from collections.abc import Callable
from pathlib import Path

import msgspec

from guildhall.config import Endpoint, TlsConfig
from guildhall.errors import PermissionDeniedError
from guildhall.transport.connection import Channel, Connection, open_connection
from guildhall.transport.tls import create_tls_context
from guildhall.wire.agent_messages import (
    AGENT_IDLE_TIMEOUT_SECONDS,
    MESSAGE_RELEASE,
    MESSAGE_VERSION,
    Hello,
    MessageToAgent,
    Ping,
    Rejection,
    RenewCertificate,
    Route,
    TrialRequest,
    VisitRequest,
)
from guildhall.wire.model_messages import ModelUpdate
from guildhall.wire.protocols import AGENT_PROTOCOL

CONNECT_TIMEOUT_SECONDS = 10.0

AGENT_CHANNEL = Channel(
    AGENT_PROTOCOL,
    msgspec.msgpack.Decoder(MessageToAgent),
    AGENT_IDLE_TIMEOUT_SECONDS,
    answers_heartbeats=True,
)


def _read_file(path: Path) -> bytes | None:
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return None


@functools.lru_cache(maxsize=1)
def _load_context(tls: TlsConfig, _file_contents: tuple[bytes | None, ...]) -> ssl.SSLContext:
    """Parsing the files takes milliseconds, and an agent dials a failed worker several times a second."""
    return create_tls_context(tls, is_server=False)


async def connect_to_worker(
    endpoint: Endpoint,
    tls: TlsConfig,
    first_message: Hello | RenewCertificate,
    channel: Channel = AGENT_CHANNEL,
    check_consent: Callable[[], None] = lambda: None,
) -> Connection:
    """Send first_message on a new connection. Reloads the files of tls, so a renewal needs no restart.

    check_consent runs after the handshake, which can take seconds. An error from it withholds first_message.
    """
    context = _load_context(tls, tuple(map(_read_file, (tls.ca_file, tls.certificate_file, tls.key_file))))
    connection = await open_connection(
        endpoint, context, "worker", channel, CONNECT_TIMEOUT_SECONDS, uses_proxy=True
    )
    try:
        check_consent()
    except Exception:
        connection.close()
        raise
    connection.send_message(first_message)
    return connection


async def receive_request(connection: Connection) -> Route | VisitRequest | ModelUpdate | Ping | TrialRequest:
    """Return the worker's next message. Raises PermissionDeniedError if rejected."""
    message: MessageToAgent = await connection.receive_message()
    if isinstance(message, Rejection):
        raise PermissionDeniedError(f"{connection.peer.name} rejected this agent: {message.reason}")
    return message


async def receive_first_route(connection: Connection) -> Route:
    """Return the answer to a Hello. Raises PermissionDeniedError if rejected or the worker is outdated."""
    route = await receive_request(connection)
    if not isinstance(route, Route) or route.message_version != MESSAGE_VERSION:
        raise PermissionDeniedError(
            f"{connection.peer.name} runs a release before {MESSAGE_RELEASE}: the operator must upgrade the "
            "service before this node can train"
        )
    return route

"""The HTTPS server."""

import asyncio
import contextlib
import socket
from collections import OrderedDict
from collections.abc import Generator
from typing import ClassVar, cast

import uvicorn
from starlette.types import ASGIApp, Scope
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from guildhall.api.anonymous import KNOWN_TOKEN_KEY
from guildhall.api.dispatch import DISCONNECTED_KEY
from guildhall.api.rate_limits import TokenBucket
from guildhall.api.responses import encode_problem
from guildhall.config import TlsConfig

# Longer than common clients keep an idle connection, so that the client closes it first.
KEEP_ALIVE_SECONDS = 75
WRITE_TIMEOUT_SECONDS = 75
SHUTDOWN_TIMEOUT_SECONDS = 1
MAX_HEADER_BYTES = 64 << 10
# Connections that have not presented a known token. Beyond this the oldest is closed, so new clients connect.
MAX_ANONYMOUS_CONNECTIONS = 1024
# For all refused uploads together. A client reads the refusal only after it has sent the whole body.
DISCARDED_BYTES_PER_SECOND = 16 << 20


class _BoundedHttpProtocol(HttpToolsProtocol):
    """Limits the size of the headers, the wait for them, and the connections without a token.

    httptools buffers headers without a bound. uvicorn's keep-alive timer starts only after a response, and
    any received byte cancels it.
    """

    # Bytes received since the last read that contained body data or the end of a request.
    _header_byte_count = 0
    _header_timer: asyncio.TimerHandle
    # In order of connection.
    _anonymous_connections: ClassVar[OrderedDict["_BoundedHttpProtocol", None]] = OrderedDict()
    _discard_bucket = TokenBucket(DISCARDED_BYTES_PER_SECOND, capacity=DISCARDED_BYTES_PER_SECOND)

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self._start_header_timer()
        # uvicorn has no write timeout, so a client that stops reading would retain its download in memory.
        transport.get_extra_info("socket").setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * WRITE_TIMEOUT_SECONDS
        )
        self._anonymous_connections[self] = None
        if len(self._anonymous_connections) > MAX_ANONYMOUS_CONNECTIONS:
            oldest, _ = self._anonymous_connections.popitem(last=False)
            if not oldest._has_known_token():
                oldest.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._header_timer.cancel()
        self._anonymous_connections.pop(self, None)
        if self.cycle:
            cast(Scope, self.cycle.scope)[DISCONNECTED_KEY] = True
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        self._header_byte_count += len(data)
        super().data_received(data)
        if self._header_byte_count > MAX_HEADER_BYTES and not self.transport.is_closing():
            self.send_400_response(f"the request headers exceed max_header_bytes={MAX_HEADER_BYTES}")

    def send_400_response(self, msg: str) -> None:
        """Report a malformed request with a problem body, like every other error."""
        response = encode_problem(400, msg, {"Connection": "close"})
        headers = b"".join(b"%s: %s\r\n" % header for header in response.raw_headers)
        self.transport.write(b"HTTP/1.1 400 Bad Request\r\n%s\r\n%s" % (headers, response.body))
        self.transport.close()

    def shutdown(self) -> None:
        super().shutdown()
        # An idle client does not answer the TLS close notification, which would delay the server's exit.
        if self.transport.is_closing():
            self.transport.abort()

    def on_body(self, body: bytes) -> None:
        self._header_byte_count = 0
        super().on_body(body)
        if self.cycle.response_complete:
            self._throttle_discarded_body(len(body))

    def on_message_complete(self) -> None:
        self._header_byte_count = 0
        super().on_message_complete()

    def on_response_complete(self) -> None:
        self._header_timer.cancel()
        if not self.transport.is_closing():
            self._start_header_timer()
        if self._has_known_token():
            self._anonymous_connections.pop(self, None)
        super().on_response_complete()

    def _throttle_discarded_body(self, byte_count: int) -> None:
        self._discard_bucket.withdraw_amount(byte_count)
        if (balance := self._discard_bucket.get_balance()) < 0:
            self.flow.pause_reading()
            self.loop.call_later(-balance / DISCARDED_BYTES_PER_SECOND, self._resume_reading)

    def _resume_reading(self) -> None:
        if not self.transport.is_closing():
            self.flow.resume_reading()

    def _has_known_token(self) -> bool:
        return bool(self.cycle and self.cycle.scope.get(KNOWN_TOKEN_KEY))

    def _start_header_timer(self) -> None:
        self._header_timer = self.loop.call_later(KEEP_ALIVE_SECONDS, self._close_idle_connection)

    def _close_idle_connection(self) -> None:
        if not self.cycle or self.cycle.response_complete:
            self.transport.close()


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Generator[None, None, None]:
        """Install no signal handlers: the caller stops the server by cancellation."""
        yield


async def serve_https(app: ASGIApp, host: str, port: int, tls: TlsConfig) -> None:
    """Serve app until cancelled."""
    config = uvicorn.Config(
        app,
        host=host,
        port=port,
        http=_BoundedHttpProtocol,
        ws="none",
        lifespan="off",
        ssl_certfile=tls.certificate_file,
        ssl_keyfile=tls.key_file,
        timeout_keep_alive=KEEP_ALIVE_SECONDS,
        timeout_graceful_shutdown=SHUTDOWN_TIMEOUT_SECONDS,
        log_config=None,
        access_log=False,
        proxy_headers=False,
        server_header=False,
    )
    server = _Server(config)
    try:
        await server.serve()
    finally:
        if server.started:
            await server.shutdown()

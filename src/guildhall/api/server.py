"""The HTTPS server."""

import contextlib
from collections.abc import Generator

import uvicorn
from fastapi import FastAPI
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from guildhall.api.responses import encode_problem
from guildhall.config import TlsConfig

# Longer than common clients keep an idle connection, so that the client closes it first.
KEEP_ALIVE_SECONDS = 75
SHUTDOWN_TIMEOUT_SECONDS = 1
MAX_HEADER_BYTES = 64 << 10


class _BoundedHttpProtocol(HttpToolsProtocol):
    """Limits the request line and the headers, which httptools buffers without a bound."""

    # Bytes received since the last read that contained body data or the end of a request.
    _header_byte_count = 0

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

    def on_message_complete(self) -> None:
        self._header_byte_count = 0
        super().on_message_complete()


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Generator[None, None, None]:
        """Install no signal handlers: the caller stops the server by cancellation."""
        yield


async def serve_https(app: FastAPI, host: str, port: int, tls: TlsConfig) -> None:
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

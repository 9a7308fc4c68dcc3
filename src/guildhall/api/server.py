"""The HTTPS server."""

import contextlib
from collections.abc import Generator

import uvicorn
from fastapi import FastAPI

from guildhall.config import TlsConfig

# Longer than common clients keep an idle connection, so that the client closes it first.
KEEP_ALIVE_SECONDS = 75
SHUTDOWN_TIMEOUT_SECONDS = 1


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
        http="httptools",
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

import asyncio
import contextlib

import pytest

from guildhall.cluster.ports import allocate_ports
from guildhall.config import Endpoint
from guildhall.transport.tls import create_tls_context
from tests.support.certificates import CertificateFactory
from tests.support.waiting import wait_until_async


class Link:
    """The address and TLS contexts of a server with the ledger role and a client with the api role."""

    def __init__(self, directory):
        self.certificates = CertificateFactory(directory)
        self.endpoint = Endpoint(name="server", host="127.0.0.1", port=allocate_ports(1)[0])
        self.server_tls = self.certificates.create_service_tls("server", "ledger")
        self.server_context = create_tls_context(self.server_tls, is_server=True)
        self.client_context = self.create_client_context("client", "api")

    def create_client_context(self, name, role):
        return create_tls_context(self.certificates.create_service_tls(name, role), is_server=False)

    @contextlib.asynccontextmanager
    async def run_server(self, serve, *arguments):
        task = asyncio.create_task(
            serve(self.endpoint.host, self.endpoint.port, self.server_context, *arguments)
        )
        try:
            await wait_until_async(self._is_listening)
            yield
        finally:
            task.cancel()
            await asyncio.wait([task])

    async def _is_listening(self):
        with contextlib.suppress(ConnectionRefusedError):
            _, writer = await asyncio.open_connection(self.endpoint.host, self.endpoint.port)
            writer.close()
            return True


@pytest.fixture
def link(tmp_path):
    return Link(tmp_path)

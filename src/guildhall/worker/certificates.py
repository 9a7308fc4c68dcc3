"""Enforces the expiry of the certificates that connect to a worker, and relays nodes' renewals to the API."""

import asyncio
import contextlib
import logging
import math
import ssl
import time
from collections.abc import Awaitable, Callable

import msgspec
from prometheus_client import Counter, Gauge

from guildhall.config import WorkerConfig
from guildhall.errors import GuildhallError, RateLimitError, UnavailableError
from guildhall.schemas import NODE_RENEWAL_PATH, NodeCertificate
from guildhall.transport.connection import Connection
from guildhall.transport.http import FailoverSession
from guildhall.transport.tls import PeerIdentity, create_tls_context
from guildhall.wire.agent_messages import CertificateRenewed, Rejection, RenewCertificate

# Closing discards unsent output, so a connection stays open this long after its last message.
LINGER_SECONDS = 1.0
# Keeps one member's nodes from exhausting the API's limit on this worker's requests.
MIN_RELAY_INTERVAL_SECONDS = 5.0
# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which the ssl module has no name.
_VERIFY_NO_CHECK_TIME = 0x200000

logger = logging.getLogger(__name__)
EXPIRED_CONNECTIONS = Counter(
    "guildhall_worker_expired_connections", "Connections refused or closed for an expired certificate"
)
SESSION_EXPIRY = Gauge(
    "guildhall_worker_agent_certificate_expiry_timestamp_seconds",
    "The earliest expiry among the certificates of connected agents",
)


class CertificateGuard:
    """Every connection that create_server_context accepts must be passed to serve_connection."""

    def __init__(
        self, config: WorkerConfig, handle_connection: Callable[[Connection], Awaitable[None]]
    ) -> None:
        self._config = config
        self.api_urls = config.api_urls
        self._handle_connection = handle_connection
        self._peers: dict[Connection, PeerIdentity] = {}
        self._relay_times: dict[tuple[str, str], float] = {}
        SESSION_EXPIRY.set_function(self._get_earliest_agent_expiry)

    def create_server_context(self) -> ssl.SSLContext:
        """Leave the expiry to serve_connection: a failed handshake tells neither side the node or cause."""
        context = create_tls_context(self._config.tls, is_server=True)
        context.verify_flags |= _VERIFY_NO_CHECK_TIME
        return context

    async def serve_connection(self, connection: Connection) -> None:
        """Run handle_connection while the peer's certificate is valid, and cancel it at the expiry."""
        peer = connection.peer
        if (remaining_seconds := peer.get_remaining_seconds()) > 0:
            self._peers[connection] = peer
            try:
                async with asyncio.timeout(remaining_seconds) as deadline:
                    await self._handle_connection(connection)
                return
            except TimeoutError:
                if not deadline.expired():
                    raise
            finally:
                del self._peers[connection]
        EXPIRED_CONNECTIONS.inc()
        logger.warning("refused peer=%s, member_id=%r: %s", peer.name, peer.member_id, peer.describe_expiry())
        if peer.role == "agent":
            reason = f"{peer.describe_expiry()}; run `guildhall node renew`"
            await _send_last_message(connection, Rejection(reason))

    async def relay_renewal(self, connection: Connection, request: RenewCertificate) -> None:
        """Answer with the API's decision. The API verifies the node's signature and holds the signing key."""
        reply: CertificateRenewed | Rejection
        try:
            self._admit_relay(connection.peer)
            reply = await asyncio.to_thread(self._request_certificate, request)
        except GuildhallError as error:
            logger.warning("the renewal of node_id=%s failed: %s", connection.peer.name, error)
            reply = Rejection(str(error))
        await _send_last_message(connection, reply)

    def _get_earliest_agent_expiry(self) -> float:
        # The metrics thread calls this, so it iterates over a copy.
        peers = list(self._peers.values())
        return min((peer.expiry_timestamp for peer in peers if peer.role == "agent"), default=math.inf)

    def _admit_relay(self, peer: PeerIdentity) -> None:
        node_key = (peer.member_id, peer.name)
        if time.monotonic() - self._relay_times.get(node_key, -math.inf) < MIN_RELAY_INTERVAL_SECONDS:
            raise RateLimitError(f"a node may request one renewal in {MIN_RELAY_INTERVAL_SECONDS} seconds")
        self._relay_times[node_key] = time.monotonic()

    def _request_certificate(self, request: RenewCertificate) -> CertificateRenewed:
        config = self._config
        if not self.api_urls:
            raise UnavailableError(
                f"{config.name} has no api_urls; the operator must run `guildhall certificate renew`"
            )
        session = FailoverSession(self.api_urls, None, config.tls.ca_file, 0.0, uses_proxy=False)
        with contextlib.closing(session):
            certificate = session.send_request(
                "POST",
                NODE_RENEWAL_PATH,
                lambda response: msgspec.json.decode(response.read(), type=NodeCertificate),
                query={},
                timeout_seconds=4 * config.topology.failure_timeout_seconds,
                content=msgspec.json.encode(request.renewal),
            )
        return CertificateRenewed(certificate.certificate_pem)


async def _send_last_message(connection: Connection, message: CertificateRenewed | Rejection) -> None:
    connection.send_message(message)
    await asyncio.sleep(LINGER_SECONDS)

"""A worker's connections to the custodian's processes."""

import asyncio
import logging
from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from guildhall.config import WorkerConfig
from guildhall.errors import GuildhallError, UnavailableError
from guildhall.protection.key_streams import create_seed
from guildhall.transport.rpc import CONNECT_TIMEOUT_FACTOR, RpcClient
from guildhall.transport.slow_peers import SlowPeerDetector, probe_peers
from guildhall.transport.tls import create_tls_context
from guildhall.wire.custodian_messages import CUSTODIAN_IDLE_TIMEOUT_SECONDS, GetSessionKey
from guildhall.wire.protocols import CUSTODIAN_PROTOCOL
from guildhall.wire.step_messages import SessionKey

T = TypeVar("T")

POLL_INTERVAL_SECONDS = 0.25
# A custodian can answer polls and still miss each step's timeout. Consecutive failed requests double the time
# for which it is not used, up to this, so that it rarely delays the other members.
MAX_BACKOFF_SECONDS = 64.0
# New random rows show the custodian more of a member's recurring gradients. Old ones let a node search for a
# large update that passes: with one trial per step, it reaches 2.4 times the limit in 16 steps and 7 in 128.
STEPS_PER_RANDOM_SEED = 16

# A custodian that refuses the worker's certificate only resets the connection.
_UNREACHABLE_ADVICE = "if the custodian runs, check that it has this deployment's service-ca.crt"

logger = logging.getLogger(__name__)


class _Link:
    def __init__(self, client: RpcClient) -> None:
        self.client = client
        # None while the process is not usable.
        self.session_key: SessionKey | None = None
        self.has_poll_failed = False
        self.backoff_seconds = 0.0
        self.retry_time = 0.0


class CustodianLinks:
    """on_change receives the session keys of the usable processes, in the order of the configuration.

    Slow processes come last. It is also called when is_unreachable changes.
    """

    def __init__(self, config: WorkerConfig, on_change: Callable[[tuple[SessionKey, ...]], None]) -> None:
        self._on_change = on_change
        self._links: list[_Link] = []
        self._slow_peers = SlowPeerDetector(config.topology.round_trip_seconds)
        self._random_seeds: dict[int, bytes] = {}
        if custodian := config.custodian:
            # The service's own authority must not vouch for a custodian.
            context = create_tls_context(replace(config.tls, ca_file=custodian.ca_file), is_server=False)
            self._links = [
                _Link(
                    RpcClient(each, context, CUSTODIAN_PROTOCOL, "custodian", CUSTODIAN_IDLE_TIMEOUT_SECONDS)
                )
                for each in custodian.endpoints
            ]

    @property
    def is_unreachable(self) -> bool:
        return bool(self._links) and all(link.has_poll_failed for link in self._links)

    async def run(self) -> None:
        clients = {link.client.endpoint.name: link.client for link in self._links}
        probing = [probe_peers(clients, self._slow_peers, self._report_change)] if len(clients) > 1 else []
        await asyncio.gather(*map(self._poll_link, self._links), *probing)

    def get_random_seed(self, step: int) -> bytes:
        if (index := step // STEPS_PER_RANDOM_SEED) not in self._random_seeds:
            self._random_seeds = {index: create_seed()}
        return self._random_seeds[index]

    def is_usable(self, session_key: SessionKey) -> bool:
        return self._find_link(session_key) is not None

    def send_message(self, session_key: SessionKey, message: object) -> None:
        """Send message at most once to the process that has session_key. Nothing reports its loss."""
        if link := self._find_link(session_key):
            link.client.send_notification(message)

    async def call_custodian(
        self,
        session_key: SessionKey,
        request: object,
        response_type: type[T],
        is_valid: Callable[[T], bool],
        timeout_seconds: float,
    ) -> T:
        """Send request at most once to the process that has session_key. Raises GuildhallError."""
        if (link := self._find_link(session_key)) is None:
            raise UnavailableError(f"no usable custodian has session_key={session_key.public_key.hex()}")
        try:
            response = await link.client.call(request, response_type, timeout_seconds)
            if not is_valid(response):
                raise UnavailableError(f"its answer to {type(request).__name__} has a wrong size or value")
            link.backoff_seconds = 0.0
            return response
        except UnavailableError as error:
            link.backoff_seconds = min(2 * link.backoff_seconds or 1, MAX_BACKOFF_SECONDS)
            link.retry_time = asyncio.get_running_loop().time() + link.backoff_seconds
            self._set_session_key(link, None, error)
            raise

    def _find_link(self, session_key: SessionKey) -> _Link | None:
        return next((link for link in self._links if link.session_key == session_key), None)

    async def _poll_link(self, link: _Link) -> None:
        timeout_seconds = CONNECT_TIMEOUT_FACTOR * CUSTODIAN_IDLE_TIMEOUT_SECONDS
        last_error = ""
        while True:
            had_poll_failed = link.has_poll_failed
            try:
                session_key = await link.client.call(GetSessionKey(), SessionKey, timeout_seconds)
            except GuildhallError as error:
                link.has_poll_failed = True
                if not link.session_key and str(error) != last_error:
                    logger.warning("%s; %s", error, _UNREACHABLE_ADVICE)
                last_error = str(error)
                self._set_session_key(link, None, error)
            else:
                link.has_poll_failed = False
                if asyncio.get_running_loop().time() >= link.retry_time:
                    self._set_session_key(link, session_key)
            if link.has_poll_failed != had_poll_failed:
                self._report_change()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _set_session_key(
        self, link: _Link, session_key: SessionKey | None, error: Exception | None = None
    ) -> None:
        if link.session_key != session_key:
            link.session_key = session_key
            if error:
                logger.warning("%s is not used: %s", link.client.endpoint.name, error)
            self._report_change()

    def _report_change(self) -> None:
        links = sorted(self._links, key=lambda link: link.client.endpoint.name in self._slow_peers.slow_names)
        self._on_change(tuple(link.session_key for link in links if link.session_key))

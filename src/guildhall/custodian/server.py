"""Serves the workers' requests to one custodian process."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from guildhall.config import CustodianConfig
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.jobs import CheckJob, CheckResult
from guildhall.transport.rpc import serve_rpc
from guildhall.transport.tls import PeerIdentity, create_tls_context
from guildhall.wire import custodian_messages as messages
from guildhall.wire.protocols import CUSTODIAN_PROTOCOL

logger = logging.getLogger(__name__)


class JobRunners(NamedTuple):
    """Both must leave the event loop free to send heartbeats."""

    # See CustodianCore.finish_check.
    run_check: Callable[[CheckJob], Awaitable[CheckResult | None]]
    run_release: Callable[[Callable[[], None]], Awaitable[None]]


class CustodianServer:
    def __init__(self, core: CustodianCore, runners: JobRunners, tasks: asyncio.TaskGroup) -> None:
        self._core = core
        self._runners = runners
        self._tasks = tasks
        self._has_changed = asyncio.Event()

    async def handle_request(self, request: messages.CustodianRequest, peer: PeerIdentity) -> object:
        match request:
            case messages.GetSessionKey():
                return self._core.session_key
            case messages.ReleaseSum():
                return await self._release_sum(request)
            case messages.OfferBasis():
                is_needed = self._core.offer_basis(request, peer.name)
                self._start_checks()
                return is_needed
            case messages.SetBasis():
                self._core.set_basis(request, peer.name)
            case messages.CheckShares():
                self._core.add_shares(request)
        self._start_checks()
        return None

    def _start_checks(self) -> None:
        for job in self._core.start_checks():
            self._tasks.create_task(self._run_check(job))
        self._has_changed.set()

    async def _run_check(self, job: CheckJob) -> None:
        self._core.finish_check(job, await self._runners.run_check(job))
        self._start_checks()

    async def _release_sum(self, request: messages.ReleaseSum) -> messages.ReleasedSum:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(request.max_wait_seconds):
                await self._wait_until(lambda: self._core.has_all_inputs(request))
        await self._wait_until(lambda: not self._core.is_checking(request))
        job = self._core.start_release(request)
        await self._runners.run_release(job.compute_sum)
        return job.result

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        while not predicate():
            self._has_changed.clear()
            await self._has_changed.wait()


async def serve_custodian(config: CustodianConfig, core: CustodianCore, runners: JobRunners) -> None:
    logger.info("serving on port=%d with session_key=%s", config.port, core.session_key.public_key.hex())
    async with asyncio.TaskGroup() as tasks:
        await serve_rpc(
            config.listen_host,
            config.port,
            create_tls_context(config.tls, is_server=True),
            CUSTODIAN_PROTOCOL,
            messages.CustodianRequest,
            ["worker"],
            CustodianServer(core, runners, tasks).handle_request,
            messages.CUSTODIAN_IDLE_TIMEOUT_SECONDS,
        )

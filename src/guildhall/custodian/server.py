"""Serves the workers' requests to one custodian process."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from guildhall.config import CustodianConfig
from guildhall.custodian.core import CustodianCore
from guildhall.formats.wire.custodian_messages import (
    CUSTODIAN_IDLE_TIMEOUT_SECONDS,
    CheckShares,
    CustodianRequest,
    GetSessionKey,
    ReleaseSum,
)
from guildhall.formats.wire.protocols import CUSTODIAN_PROTOCOL
from guildhall.transport.rpc import serve_rpc
from guildhall.transport.tls import PeerIdentity, create_tls_context

logger = logging.getLogger(__name__)


async def serve_custodian(
    config: CustodianConfig,
    core: CustodianCore,
    run_job: Callable[[Callable[[], None]], Awaitable[None]] = asyncio.to_thread,
) -> None:
    """run_job must leave the event loop free to send heartbeats."""

    async def handle_request(request: CustodianRequest, peer: PeerIdentity) -> object:
        match request:
            case GetSessionKey():
                return core.session_key
            case CheckShares():
                job = core.start_check(request, peer.name)
                await run_job(job.check_shares)
                return core.finish_check(job)
            case ReleaseSum():
                release = core.start_release(request)
                await run_job(release.compute_sum)
                return release.result

    logger.info("serving on port=%d with session_key=%s", config.port, core.session_key.public_key.hex())
    await serve_rpc(
        config.listen_host,
        config.port,
        create_tls_context(config.tls, is_server=True),
        CUSTODIAN_PROTOCOL,
        CustodianRequest,
        ["worker"],
        handle_request,
        CUSTODIAN_IDLE_TIMEOUT_SECONDS,
    )

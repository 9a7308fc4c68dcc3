"""Replaces the node's key and certificate before they expire. Needs no token and no API address."""

import asyncio
import contextlib
import dataclasses
import logging
from collections.abc import Coroutine
from datetime import UTC, datetime

import msgspec

from guildhall.agent.known_workers import get_known_workers
from guildhall.config import AgentConfig
from guildhall.errors import GuildhallError, PermissionDeniedError
from guildhall.transport.agent_handshake import AGENT_CHANNEL, connect_to_worker
from guildhall.transport.node_credentials import (
    read_identity,
    replace_credentials,
    require_writable_credentials,
)
from guildhall.transport.renewal import (
    create_signed_renewal,
    find_authority_warning,
    get_renewal_time,
    require_certificate_of_key,
)
from guildhall.wire.agent_messages import CertificateRenewed, Rejection, RenewCertificate

CHECK_INTERVAL_SECONDS = 3600.0
MIN_RETRY_SECONDS = 5.0
REPLY_TIMEOUT_SECONDS = 60.0
# Workers accept a new certificate once they have received the control event that lists it.
RECONNECT_DELAY_SECONDS = 3.0

_RENEWAL_CHANNEL = dataclasses.replace(
    AGENT_CHANNEL, decoder=msgspec.msgpack.Decoder(CertificateRenewed | Rejection)
)

logger = logging.getLogger(__name__)


async def run_until_renewal(config: AgentConfig, service: Coroutine[None, None, None]) -> None:
    """Run service until the certificate is replaced. The caller then reconnects with the new one."""
    async with asyncio.TaskGroup() as tasks:
        service_task = tasks.create_task(service)
        await _wait_for_renewal(config)
        await asyncio.sleep(RECONNECT_DELAY_SECONDS)
        service_task.cancel()


async def _wait_for_renewal(config: AgentConfig) -> None:
    """Renew when due. Also returns after a renewal by `guildhall node renew`."""
    node = initial_node = read_identity(config.tls.certificate_file)
    retry_seconds = MIN_RETRY_SECONDS
    while node == initial_node:
        try:
            if warning := find_authority_warning(config.tls.ca_file):
                logger.warning("%s", warning)
            if datetime.now(UTC) < get_renewal_time(node):
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            elif read_identity(config.tls.certificate_file) == node:
                await renew_certificate(config)
            node = read_identity(config.tls.certificate_file)
        except (GuildhallError, OSError) as error:
            cause = str(error) or f"no reply within {REPLY_TIMEOUT_SECONDS} seconds"
            logger.error("cannot renew the certificate with expiry_time=%s: %s", node.expiry_time, cause)
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, CHECK_INTERVAL_SECONDS)
    logger.info("the certificate was renewed until %s", node.expiry_time)


async def renew_certificate(config: AgentConfig) -> None:
    """The current certificate stays valid, so the call can be repeated after any failure."""
    require_writable_credentials(config.tls)
    key_pem, renewal = create_signed_renewal(config.tls)
    worker = get_known_workers(config).choose_worker()
    connection = await connect_to_worker(worker, config.tls, RenewCertificate(renewal), _RENEWAL_CHANNEL)
    with contextlib.closing(connection):
        reply = await asyncio.wait_for(connection.receive_message(), REPLY_TIMEOUT_SECONDS)
    if isinstance(reply, Rejection):
        raise PermissionDeniedError(f"{worker.name} refused: {reply.reason}")
    require_certificate_of_key(reply.certificate_pem, key_pem)
    replace_credentials(config.tls, key_pem, reply.certificate_pem)

"""Waits until restarted replicas have rejoined, after which another replica may stop."""

import asyncio
import contextlib
import time
from collections.abc import Collection

from msgspec.structs import replace

from guildhall.config import ReplicaEndpoint, ServiceConfig
from guildhall.errors import UnavailableError
from guildhall.ledger.client import LedgerClient

POLL_INTERVAL_SECONDS = 0.1


async def wait_for_replicas(
    config: ServiceConfig, names: Collection[str], timeout_seconds: float
) -> list[str]:
    """Return the replicas among names that have not rejoined after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    replicas = [replica for replica in config.topology.replicas if replica.name in names]
    results = await asyncio.gather(*(_wait_for_replica(config, replica, deadline) for replica in replicas))
    return [replica.name for replica, has_rejoined in zip(replicas, results, strict=True) if not has_rejoined]


async def _wait_for_replica(config: ServiceConfig, replica: ReplicaEndpoint, deadline: float) -> bool:
    """Return True once the replica's etcd member has returned a head and its store is complete up to it."""
    head = None
    async with LedgerClient(replace(config.topology, replicas=(replica,)), config.tls) as ledger:
        while time.monotonic() < deadline:
            with contextlib.suppress(UnavailableError):
                if head is None:
                    _, head = await ledger.metadata.read_head()
                status = (await ledger.replicas.get_statuses())[replica.name]
                if status and status.model_version >= head.model_version and not status.pending_repair_count:
                    return True
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return False

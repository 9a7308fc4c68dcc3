"""Refuses to stop replicas that the ledger's quorum needs."""

import asyncio
import time
from collections.abc import Collection, Mapping

from guildhall.config import ReplicaEndpoint, ServiceConfig
from guildhall.errors import ConflictError, UnavailableError
from guildhall.ledger.etcd.gateway import Gateway, create_session, get_client_url
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.replication.replica_messages import ReplicaStatus
from guildhall.transport.tls import create_tls_context

# Both in units of Topology.failure_timeout_seconds. In a rolling restart, the previous replica may still be
# rejoining.
REJOIN_TIMEOUT = 10
PROBE_TIMEOUT = 2
POLL_INTERVAL_SECONDS = 0.2


async def check_replicas_may_stop(config: ServiceConfig, names: Collection[str]) -> None:
    """Raise ConflictError if a quorum of replicas runs, and fewer are ready without those in names."""
    topology = config.topology
    deadline = time.monotonic() + REJOIN_TIMEOUT * topology.failure_timeout_seconds
    while True:
        async with ReplicaClient(topology, config.tls) as replicas:
            statuses = await replicas.get_statuses()
        # Readiness cannot show that the ledger is paused already, because no replica is ready in an election.
        if sum(status is not None for status in statuses.values()) < topology.quorum_size:
            return
        ready_names = await _list_ready_replicas(config, statuses)
        if len(ready_names - set(names)) >= topology.quorum_size:
            return
        if time.monotonic() >= deadline:
            unready_names = [replica.name for replica in topology.replicas if replica.name not in ready_names]
            remedy = f"start or repair {', '.join(unready_names)}" if unready_names else "stop fewer replicas"
            raise ConflictError(
                f"stopping {', '.join(names)} would pause the ledger, which needs {topology.quorum_size} "
                f"ready replicas: {remedy}, or pass --force to `down`"
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _list_ready_replicas(
    config: ServiceConfig, statuses: Mapping[str, ReplicaStatus | None]
) -> set[str]:
    """Return the replicas whose store accepts steps and whose etcd member commits."""
    timeout_seconds = PROBE_TIMEOUT * config.topology.failure_timeout_seconds

    async def is_ready(replica: ReplicaEndpoint) -> bool:
        if (status := statuses[replica.name]) is None or status.pause_reason:
            return False
        try:
            await Gateway(session, get_client_url(replica), timeout_seconds).run_transaction((), ())
        except UnavailableError:
            return False
        return True

    async with create_session(create_tls_context(config.tls, is_server=False)) as session:
        results = await asyncio.gather(*map(is_ready, config.topology.replicas))
    return {replica.name for replica, result in zip(config.topology.replicas, results, strict=True) if result}

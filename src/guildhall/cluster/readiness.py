"""Decides whether a replica is ready: its etcd member serves, and its store is complete and accepts steps."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection

from msgspec import Struct
from msgspec.structs import replace

from guildhall.config import ReplicaEndpoint, ServiceConfig, TlsConfig, Topology
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.gateway import Gateway, create_session, get_client_url
from guildhall.ledger.etcd.recovery import get_required_report_count
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.replication.replica_messages import ReplicaStatus
from guildhall.transport.tls import create_tls_context

POLL_INTERVAL_SECONDS = 0.1
# In units of Topology.failure_timeout_seconds: for etcd to answer, and for a store to reach the head.
PROBE_TIMEOUT = 2


class Readiness(Struct, frozen=True):
    # None if the store does not answer. pause_reason also covers the etcd member and missing steps.
    status: ReplicaStatus | None
    is_member_serving: bool
    # Why status is None, such as another release's protocol or an expired certificate.
    request_error: str = ""

    @property
    def problem(self) -> str | None:
        """Why the replica is not ready; otherwise None."""
        if self.status is None:
            return f"unreachable: {self.request_error}"
        # Neither waiting nor keeping another replica running would bring back a lost asset.
        is_repairing = self.status.pending_repair_count > len(self.status.lost_assets)
        return self.status.pause_reason or ("repairing" if is_repairing else None)


async def fetch_readiness(topology: Topology, tls: TlsConfig) -> dict[str, Readiness]:
    """Return the readiness of each replica, by name."""
    timeout_seconds = PROBE_TIMEOUT * topology.failure_timeout_seconds
    head_versions = await _read_head_versions(topology, tls, timeout_seconds)
    deadline = time.monotonic() + timeout_seconds
    async with ReplicaClient(topology, tls) as replicas:
        while True:
            results = await replicas.get_status_results()
            states = {
                name: _create_readiness(name, result, head_versions.get(name))
                for name, result in results.items()
            }
            # Under load, a healthy store can briefly be behind the head or have files to check.
            is_any_catching_up = any(
                not result.pause_reason and name in head_versions and states[name].problem
                for name, result in results.items()
                if isinstance(result, ReplicaStatus)
            )
            if not is_any_catching_up or time.monotonic() >= deadline:
                return states
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def wait_for_replicas(
    config: ServiceConfig,
    names: Collection[str],
    timeout_seconds: float,
    check_running: Callable[[Collection[str]], None] = lambda names: None,
) -> dict[str, str]:
    """Return the problem of each replica among names that is not ready after timeout_seconds.

    Returns earlier if those replicas answer, but the ledger needs others that do not.
    """
    deadline = time.monotonic() + timeout_seconds
    problems = {replica.name: "" for replica in config.topology.replicas if replica.name in names}
    while problems:
        check_running(problems)
        states = await fetch_readiness(config.topology, config.tls)
        problems = {name: problem for name in problems if (problem := states[name].problem)}
        answering_names = {name for name, state in states.items() if state.status}
        can_recover = len(answering_names) >= get_required_report_count(config.topology)
        is_blocked = not can_recover and not any(state.is_member_serving for state in states.values())
        if time.monotonic() >= deadline or (is_blocked and answering_names.issuperset(problems)):
            break
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return problems


def _create_readiness(
    name: str, status: ReplicaStatus | BaseException, head_version: int | None
) -> Readiness:
    if isinstance(status, BaseException):
        return Readiness(None, is_member_serving=head_version is not None, request_error=str(status))
    if not status.pause_reason:
        if head_version is None:
            status = replace(status, pause_reason=f"the etcd member of {name} is not serving")
        elif status.model_version < head_version:
            status = replace(status, pause_reason=f"{name} has not reached model_version={head_version}")
    return Readiness(status, is_member_serving=head_version is not None)


async def _read_head_versions(topology: Topology, tls: TlsConfig, timeout_seconds: float) -> dict[str, int]:
    """Return the head's model version from each etcd member that serves a linearizable read."""
    versions: dict[str, int] = {}

    async def read_version(replica: ReplicaEndpoint) -> None:
        gateway = Gateway(session, get_client_url(replica), timeout_seconds)
        with contextlib.suppress(UnavailableError):
            result = await gateway.run_transaction((), [Get(keys.HEAD)])
            versions[replica.name] = keys.get_head(result).model_version

    async with create_session(create_tls_context(tls, is_server=False)) as session:
        await asyncio.gather(*map(read_version, topology.replicas))
    return versions

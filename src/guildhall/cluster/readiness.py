"""Decides whether a replica is ready: its etcd member serves, and its store is complete and accepts steps."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection, Mapping

from msgspec import Struct
from msgspec.structs import replace

from guildhall.config import ReplicaEndpoint, ServiceConfig, TlsConfig, Topology
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.gateway import Gateway, create_session, get_client_url
from guildhall.ledger.etcd.supervisor.recovery import has_enough_participants
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.configuration import CONFIGURATION_READ, track_configuration
from guildhall.ledger.keyspace.transactions import Get
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.replication.replica_messages import ReplicaStatus
from guildhall.transport.tls import create_tls_context

POLL_INTERVAL_SECONDS = 0.1
# In units of Topology.failure_timeout_seconds: for etcd to answer, and for a store to reach the head.
PROBE_TIMEOUT = 2
UNLISTED_PROBLEM = "the ledger does not list it; `guildhall deploy apply` adds a new replica"


class Readiness(Struct, frozen=True):
    # None if the store does not answer. pause_reason also covers the etcd member and missing steps.
    status: ReplicaStatus | None
    is_member_serving: bool
    # Why status is None, such as another release's protocol or an expired certificate.
    request_error: str = ""
    # Whether the replica only has to copy steps or files to become ready.
    is_catching_up: bool = False
    # The store must have every file up to this model version, and may be copying later ones.
    required_version: int | None = None

    @property
    def problem(self) -> str | None:
        """Why the replica is not ready; otherwise None."""
        if self.status is None:
            return f"unreachable: {self.request_error}"
        # Neither waiting nor keeping another replica running would bring back a lost asset.
        version = self.required_version
        is_complete = version is not None and self.status.complete_model_version >= version
        is_repairing = not is_complete and self.status.pending_repair_count > len(self.status.lost_assets)
        return self.status.pause_reason or ("repairing" if is_repairing else None)


async def fetch_readiness(
    topology: Topology,
    tls: TlsConfig,
    tracker: ConfigurationTracker | None = None,
    earlier: Mapping[str, Readiness] | None = None,
) -> dict[str, Readiness]:
    """Return the readiness of each replica, by name. tracker is updated if the ledger serves.

    earlier is the previous result of the same wait, whose head the stores must reach instead of the current
    one: a distant replica always lacks the last seconds' models while training is fast.
    """
    versions = (state.required_version for state in (earlier or {}).values())
    required_version = max((version for version in versions if version is not None), default=None)
    tracker = tracker or ConfigurationTracker(topology)
    timeout_seconds = PROBE_TIMEOUT * topology.failure_timeout_seconds
    head_versions = await _read_head_versions(tracker, tls, timeout_seconds)
    configuration = tracker.configuration
    deadline = time.monotonic() + timeout_seconds
    async with ReplicaClient(replace(topology, replicas=configuration.replicas), tls) as replicas:
        while True:
            results = await replicas.get_status_results()
            states = {
                name: _create_readiness(
                    name, result, head_versions, required_version, is_voter=name in configuration.voters
                )
                for name, result in results.items()
            }
            # Under load, a healthy store can briefly be behind the head or have files to check.
            is_any_catching_up = any(state.is_catching_up for state in states.values())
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
    tracker = ConfigurationTracker(config.topology)
    problems = {replica.name: "" for replica in config.topology.replicas if replica.name in names}
    states: dict[str, Readiness] = {}
    while problems:
        check_running(problems)
        states = await fetch_readiness(config.topology, config.tls, tracker, states)
        if unlisted_names := problems.keys() - states.keys():
            return dict.fromkeys(sorted(unlisted_names), UNLISTED_PROBLEM)
        problems = {name: problem for name in problems if (problem := states[name].problem)}
        answering_names = {name for name, state in states.items() if state.status}
        can_recover = has_enough_participants(tracker.configuration, answering_names)
        is_blocked = not can_recover and not any(state.is_member_serving for state in states.values())
        if time.monotonic() >= deadline or (is_blocked and answering_names.issuperset(problems)):
            break
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return problems


def _create_readiness(
    name: str,
    status: ReplicaStatus | BaseException,
    head_versions: Mapping[str, int],
    required_version: int | None,
    *,
    is_voter: bool,
) -> Readiness:
    is_serving = name in head_versions
    if isinstance(status, BaseException):
        return Readiness(None, is_serving, request_error=str(status))
    if status.pause_reason:
        return Readiness(status, is_serving)
    if is_voter and not is_serving:
        return Readiness(
            replace(status, pause_reason=f"the etcd member of {name} is not serving"), is_serving
        )
    head_version = head_versions.get(name, min(head_versions.values(), default=0))
    if status.model_version < head_version:
        status = replace(status, pause_reason=f"{name} has not reached model_version={head_version}")
    if required_version is None and head_versions:
        required_version = head_version
    readiness = Readiness(status, is_serving, required_version=required_version)
    return replace(readiness, is_catching_up=readiness.problem is not None)


async def _read_head_versions(
    tracker: ConfigurationTracker, tls: TlsConfig, timeout_seconds: float
) -> dict[str, int]:
    """Return the head's model version from each etcd member that serves a linearizable read."""
    versions: dict[str, int] = {}
    asked_replicas: set[ReplicaEndpoint] = set()

    async def read_version(replica: ReplicaEndpoint) -> None:
        gateway = Gateway(session, get_client_url(replica), timeout_seconds)
        with contextlib.suppress(UnavailableError):
            result = await gateway.run_transaction((), [Get(keys.HEAD), CONFIGURATION_READ])
            track_configuration(tracker, result)
            versions[replica.name] = keys.get_head(result).model_version

    async with create_session(create_tls_context(tls, is_server=False)) as session:
        while replicas := set(tracker.configuration.replicas) - asked_replicas:
            asked_replicas |= replicas
            await asyncio.gather(*map(read_version, replicas))
    return versions

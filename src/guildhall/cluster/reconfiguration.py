"""Brings the ledger's configuration to a desired one, while training and requests continue."""

import asyncio
import time
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from guildhall.cluster.readiness import Readiness, fetch_readiness
from guildhall.config import ServiceConfig
from guildhall.config.cluster import ADOPTED_VERSION, ClusterConfiguration
from guildhall.errors import ConflictError, UnavailableError
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.etcd.client.gateway import Gateway, create_session, get_client_url
from guildhall.ledger.etcd.client.store import DEADLINE_FACTOR
from guildhall.ledger.etcd.supervisor.membership import Membership, read_membership
from guildhall.ledger.etcd.supervisor.transitions import (
    Blocked,
    ReplicaState,
    check_desired_replicas,
    create_successor,
    plan_transition,
)
from guildhall.ledger.keyspace.configuration import write_configuration
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.training.leadership import Leadership, LeaderStatus
from guildhall.transport.tls import create_tls_context

POLL_INTERVAL_SECONDS = 0.2
# In units of Topology.failure_timeout_seconds. It exceeds the restart of a replica, and a worker's warm-up.
BLOCKED_TIMEOUT = 180
REFUSAL_TIMEOUT = 20
# A reason is reported once it has lasted this long.
REPORT_DELAY_SECONDS = 3.0
# Lets the agents of a removed worker connect to their new second worker, before the next one is removed.
WORKER_REMOVAL_INTERVAL_SECONDS = 3.0


def plan_next_version(
    membership: Membership,
    desired: ClusterConfiguration,
    states: Mapping[str, ReplicaState],
    status: LeaderStatus,
) -> ClusterConfiguration | Blocked | None:
    """Add the workers, change the replicas, and then remove workers. Returns None once all are desired ones.

    A change whose replicas are blocked from the start adds no worker. See plan_transition for the arguments.
    """
    current = membership.configuration
    check_desired_replicas(current, desired)
    transition = plan_transition(membership, desired, states)
    addition = _plan_worker_addition(current, desired)
    if isinstance(transition, Blocked) or (transition and not addition):
        return transition
    successor = addition or _plan_worker_removal(current, desired, status)
    return (
        create_successor(current, successor, states)
        if isinstance(successor, ClusterConfiguration)
        else successor
    )


def _plan_worker_addition(
    current: ClusterConfiguration, desired: ClusterConfiguration
) -> ClusterConfiguration | None:
    """Return current with the API servers of desired, and with its workers in addition."""
    workers = tuple({worker.name: worker for worker in current.workers + desired.workers}.values())
    successor = replace(current, workers=workers, api_urls=desired.api_urls)
    # The first version that an operator writes fixes the workers, even if they stay the same.
    return successor if successor != current or current.version == ADOPTED_VERSION else None


def _plan_worker_removal(
    current: ClusterConfiguration, desired: ClusterConfiguration, status: LeaderStatus
) -> ClusterConfiguration | Blocked | None:
    """Return current without one more worker. One that is connected stays until all desired ones train."""
    leaving_workers = [worker for worker in current.workers if worker not in desired.workers]
    if not leaving_workers:
        return None
    worker = min(leaving_workers, key=lambda worker: worker.name in status.live_workers)
    names = [other.name for other in desired.workers if not status.is_worker_ready(other.name)]
    if names and (worker.name in status.live_workers or len(names) == len(desired.workers)):
        return Blocked(f"{worker.name} stays until the leader can use {', '.join(names)}")
    return replace(current, workers=tuple(other for other in current.workers if other != worker))


async def apply_configuration(
    config: ServiceConfig, desired: ClusterConfiguration, report: Callable[[str], None]
) -> ClusterConfiguration:
    """Return the final version. config must name a replica that serves. report receives the progress.

    Raises ConflictError if the change stays blocked. It can then, and after an interruption, be repeated, or
    undone by applying the previous configuration.
    """
    timeout_seconds = config.topology.failure_timeout_seconds
    blocked_time, reported_reason = time.monotonic(), None
    refusal_time = blocked_time
    async with LedgerClient(config.topology, config.tls) as ledger:
        while True:
            try:
                current, successor = await _fetch_next_version(config, ledger, desired)
                if successor is None:
                    await _report_absent_workers(ledger, config.name, current, report)
                    return current
                if isinstance(successor, ClusterConfiguration):
                    # Even if another operator's write succeeds instead, the next plan is right.
                    await write_configuration(ledger.store, successor)
                    report(f"Version {successor.version}: {describe_transition(current, successor)}.")
                    if len(successor.workers) < len(current.workers) > len(desired.workers) + 1:
                        await asyncio.sleep(WORKER_REMOVAL_INTERVAL_SECONDS)
                    blocked_time = refusal_time = time.monotonic()
                    continue
                blocked = successor
            except UnavailableError as error:
                blocked = Blocked(str(error))
            blocked_seconds = time.monotonic() - blocked_time
            if blocked_seconds > REPORT_DELAY_SECONDS and blocked.reason != reported_reason:
                report(f"Waiting: {(reported_reason := blocked.reason)}.")
            # An overloaded replica misses single requests, so only an unbroken series of refusals counts.
            if blocked.is_copying or not blocked.is_refusal:
                refusal_time = time.monotonic()
            is_refused = time.monotonic() - refusal_time > REFUSAL_TIMEOUT * timeout_seconds
            if blocked.is_copying:
                blocked_time = max(blocked_time, time.monotonic() - 2 * REPORT_DELAY_SECONDS)
            elif is_refused or blocked_seconds > BLOCKED_TIMEOUT * timeout_seconds:
                raise ConflictError(f"the change cannot continue: {blocked.reason}")
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


def describe_transition(current: ClusterConfiguration, successor: ClusterConfiguration) -> str:
    if successor.voters != current.voters:
        return f"the voters become {', '.join(successor.voters)}"
    if successor.joint_voters != current.joint_voters:
        if successor.joint_voters:
            return f"steps also need a majority of {', '.join(successor.joint_voters)}"
        return f"the voters are {', '.join(successor.voters)}"
    old_names, new_names = (
        {endpoint.name for endpoint in (*each.replicas, *each.workers)} for each in (current, successor)
    )
    changes = [
        f"{verb} {', '.join(sorted(names))}"
        for verb, names in (("added", new_names - old_names), ("removed", old_names - new_names))
        if names
    ]
    return " and ".join(changes) or "updated the addresses"


async def _fetch_next_version(
    config: ServiceConfig, ledger: LedgerClient, desired: ClusterConfiguration
) -> tuple[ClusterConfiguration, ClusterConfiguration | Blocked | None]:
    """Return the current version and its successor. plan_transition requires this order of the reads."""
    readiness = await fetch_readiness(config.topology, config.tls, ledger.tracker)
    membership = await _fetch_membership(config, ledger, readiness)
    leader = await Leadership(ledger.store, config.name).read_leader()
    current = membership.configuration
    states = {replica.name: ReplicaState() for replica in (*current.replicas, *desired.replicas)}
    states |= {name: _create_state(state) for name, state in readiness.items()}
    successor = plan_next_version(membership, desired, states, leader.status)
    if isinstance(successor, ClusterConfiguration) and not current.joint_voters:
        return current, await _check_new_replicas(config, current, desired) or successor
    return current, successor


async def _report_absent_workers(
    ledger: LedgerClient, name: str, configuration: ClusterConfiguration, report: Callable[[str], None]
) -> None:
    deadline = time.monotonic() + REPORT_DELAY_SECONDS
    while True:
        status = (await Leadership(ledger.store, name).read_leader()).status
        names = [worker.name for worker in configuration.workers if worker.name not in status.live_workers]
        if not names:
            return
        if time.monotonic() > deadline:
            report(f"Warning: the leader is not connected to {', '.join(names)}.")
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _fetch_membership(
    config: ServiceConfig, ledger: LedgerClient, readiness: Mapping[str, Readiness]
) -> Membership:
    voters = ledger.tracker.topology.replicas
    serving_voters = [
        each for each in voters if each.name in readiness and readiness[each.name].is_member_serving
    ]
    if not serving_voters:
        problems = ", ".join(f"{name} ({state.problem})" for name, state in readiness.items())
        raise UnavailableError(f"the ledger is not serving: {problems}")
    async with create_session(create_tls_context(config.tls, is_server=False)) as session:
        timeout_seconds = DEADLINE_FACTOR * config.topology.failure_timeout_seconds
        gateway = Gateway(session, get_client_url(serving_voters[0]), timeout_seconds)
        membership, _ = await read_membership(gateway)
    return membership


async def _check_new_replicas(
    config: ServiceConfig, current: ClusterConfiguration, desired: ClusterConfiguration
) -> Blocked | None:
    """A replica is listed only once it answers, so that a wrong address changes nothing."""
    replicas = tuple(replica for replica in desired.replicas if not current.has_replica(replica))
    if not replicas:
        return None
    async with ReplicaClient(replace(config.topology, replicas=replicas), config.tls) as client:
        results = await client.get_status_results()
    errors = [f"{name} ({result})" for name, result in results.items() if isinstance(result, BaseException)]
    return Blocked(f"start {', '.join(errors)}") if errors else None


def _create_state(readiness: Readiness) -> ReplicaState:
    problem = None if readiness.is_catching_up else readiness.problem
    if (status := readiness.status) is None:
        return ReplicaState(problem=problem)
    complete_version = 0 if problem else status.complete_configuration_version
    return ReplicaState(status.configuration_version, complete_version, readiness.is_member_serving, problem)

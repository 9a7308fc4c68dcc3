"""Refuses to stop or replace replicas that the ledger's quorum needs."""

import asyncio
import time
from collections.abc import Callable, Collection

from guildhall.cluster.readiness import Readiness, fetch_readiness
from guildhall.config import LedgerConfig, ServiceConfig
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import ConflictError

# In units of Topology.failure_timeout_seconds. In a rolling restart, the previous replica may still be
# rejoining.
REJOIN_TIMEOUT = 10
POLL_INTERVAL_SECONDS = 0.2
# An overloaded replica misses single requests, so it counts as stopped only after this many.
MIN_POLL_COUNT = 3


async def check_replicas_may_stop(config: ServiceConfig, names: Collection[str]) -> None:
    """Raise ConflictError if a quorum of replicas runs, and fewer are ready without those in names."""
    # The etcd members cannot show that the ledger is paused already, because none serves in an election.
    # The store of another release refuses this program, but its member answers.
    tracker = ConfigurationTracker(config.topology)
    if remedy := await _find_remedy(
        config, tracker, names, lambda state: bool(state.status or state.is_member_serving)
    ):
        raise ConflictError(
            f"stopping {', '.join(names)} would leave the ledger fewer than {tracker.topology.quorum_size} "
            f"ready replicas: {remedy}, or pass --force to `down`"
        )


async def check_replica_may_be_replaced(config: LedgerConfig) -> None:
    """Raise ConflictError if the ledger serves, and fewer than a quorum of the other replicas are ready."""
    tracker = ConfigurationTracker(config.topology)
    if remedy := await _find_remedy(config, tracker, [config.name], lambda state: state.is_member_serving):
        raise ConflictError(
            f"{config.name} may hold the only copy of some files, because fewer than "
            f"{tracker.topology.quorum_size} other replicas are ready: keep it running and {remedy}, "
            "or pass --force"
        )


async def _find_remedy(
    config: ServiceConfig,
    tracker: ConfigurationTracker,
    names: Collection[str],
    is_running: Callable[[Readiness], bool],
) -> str | None:
    """Return None once a quorum is ready without the replicas in names, or if no quorum is_running."""
    topology = config.topology
    deadline = time.monotonic() + REJOIN_TIMEOUT * topology.failure_timeout_seconds
    running_names: set[str] = set()
    poll_count = 0
    states: dict[str, Readiness] = {}
    while True:
        states = await fetch_readiness(topology, config.tls, tracker, states)
        problems = {name: state.problem for name, state in states.items() if name not in names}
        has_majority = tracker.configuration.has_majority
        is_quorum_ready = has_majority([name for name, problem in problems.items() if problem is None])
        running_names.update(name for name, state in states.items() if is_running(state))
        is_quorum_running = has_majority(running_names)
        poll_count += 1
        if is_quorum_ready or (not is_quorum_running and poll_count >= MIN_POLL_COUNT):
            return None
        if is_quorum_running and time.monotonic() >= deadline:
            causes = ", ".join(f"{name} ({problem})" for name, problem in problems.items() if problem)
            return f"start or repair {causes}" if causes else "stop fewer replicas"
        await asyncio.sleep(POLL_INTERVAL_SECONDS)

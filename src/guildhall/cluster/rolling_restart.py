"""Restarts a host's service processes one at a time, each once the previous one does its work again."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence

from guildhall.cluster.host import Host
from guildhall.cluster.readiness import wait_for_replicas
from guildhall.cluster.stop_check import check_replicas_may_stop
from guildhall.config import LedgerConfig, OrchestratorConfig, WorkerConfig, load_config
from guildhall.errors import InvalidInputError, UnavailableError
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.keyspace.configuration import refresh_configuration
from guildhall.ledger.training.leadership import Leadership
from guildhall.ledger.training.presence import read_presence_revisions

READY_TIMEOUT_SECONDS = 300.0
POLL_INTERVAL_SECONDS = 0.2
# A worker's return begins a new epoch. A stop before its first commit would add to the same gap.
WORKER_SETTLE_SECONDS = 3.0


def restart_in_turn(host: Host, names: Sequence[str] | None, report: Callable[[str], None]) -> None:
    """Restart those of names (default: all services) that run, or that an interrupted call has stopped.

    Raises ConflictError before it stops a replica that the majority needs, and UnavailableError if a process
    does not become ready. The remaining processes are then left running.
    """
    if agent_names := [name for name in names or () if host.get_role(name) == "agent"]:
        raise InvalidInputError(f"{agent_names[0]} is an agent; restart it with `down` and `up`")
    for name in names or [name for name in host.list_names() if host.get_role(name) != "agent"]:
        if host.get_role(name) == "ledger" and host.get_pid(name):
            asyncio.run(
                check_replicas_may_stop(load_config(host.get_config_path(name), LedgerConfig), [name])
            )
        if not host.restart_processes([name]):
            report(f"{name} is stopped, and stays so.")
        elif problem := asyncio.run(_wait_until_ready(host, name)):
            raise UnavailableError(f"{name} is not ready, so no further process was restarted: {problem}")
        else:
            report(f"Restarted {name}.")


async def _wait_until_ready(host: Host, name: str) -> str | None:
    """Return the problem that remains after READY_TIMEOUT_SECONDS."""
    role, path = host.get_role(name), host.get_config_path(name)
    if role == "ledger":
        replica_config = load_config(path, LedgerConfig)
        return (
            await wait_for_replicas(replica_config, [name], READY_TIMEOUT_SECONDS, host.check_running)
        ).get(name)

    async def wait_until(predicate: Callable[[], Awaitable[bool]], problem: str) -> str | None:
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            host.check_running([name])
            with contextlib.suppress(UnavailableError):
                if await predicate():
                    return None
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return f"{problem}; see {host.get_log_path(name)}"

    if role in ("api", "custodian"):
        return await wait_until(lambda: asyncio.to_thread(host.is_listening, name), "it does not listen")
    config = load_config(path, WorkerConfig if role == "worker" else OrchestratorConfig)
    revisions: set[int | None] = set()

    async def is_present() -> bool:
        """The first change of the revision could still be a delayed write of the previous process."""
        revisions.add((await read_presence_revisions(ledger.store)).get(name))
        return len(revisions) > 2

    async def is_used() -> bool:
        """The leader notices the stop long before the new process listens."""
        if not host.is_listening(name):
            return False
        await refresh_configuration(ledger.store, ledger.tracker)
        return (await Leadership(ledger.store, name).read_leader()).status.is_worker_ready(name)

    async with LedgerClient(config.topology, config.tls) as ledger:
        if role == "worker":
            problem = await wait_until(is_used, "the leader does not use it")
            await asyncio.sleep(WORKER_SETTLE_SECONDS)
            return problem
        return await wait_until(is_present, "it does not reach the ledger")

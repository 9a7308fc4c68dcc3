"""Connects the guard to the network, the clock and the local etcd member."""

import asyncio
import contextlib
import logging
import secrets
import textwrap
from concurrent.futures import ThreadPoolExecutor

from guildhall.config import Endpoint, LedgerConfig, ReplicaEndpoint
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import GuildhallError
from guildhall.ledger.etcd.supervisor.binary import find_etcd_binary
from guildhall.ledger.etcd.supervisor.disk_reserve import DiskReserve
from guildhall.ledger.etcd.supervisor.guard import Guard, Inspect, Register, RunMember, Task
from guildhall.ledger.etcd.supervisor.member import MemberRunner
from guildhall.ledger.etcd.supervisor.messages import GuardRequest, Phase, Status
from guildhall.ledger.etcd.supervisor.process import check_address_space_limit
from guildhall.ledger.etcd.supervisor.storage import MemberStorage
from guildhall.transport.rpc import RpcClient, serve_rpc
from guildhall.transport.tls import PeerIdentity, create_tls_context
from guildhall.wire.protocols import GUARD_PROTOCOL

TICK_SECONDS = 0.05
SERVING_TICK_SECONDS = 0.2
SERVING_POLL_INTERVAL_SECONDS = 0.5
# In units of Topology.failure_timeout_seconds. Commits do not depend on it, so it is generous.
PEER_TIMEOUT_FACTOR = 2
PEER_ROLE = "ledger"
# The output of an etcd process that exited can end in a long stack trace.
MAX_ERROR_LENGTH = 400

logger = logging.getLogger(__name__)


class EtcdSupervisor:
    """Keeps an etcd member running on this replica whenever the guard finds that safe.

    tracker receives each configuration that the guard learns.
    """

    def __init__(self, config: LedgerConfig, tracker: ConfigurationTracker) -> None:
        check_address_space_limit()
        self._config = config
        self._timeout_seconds = PEER_TIMEOUT_FACTOR * config.topology.failure_timeout_seconds
        self._tracker = tracker
        storage = MemberStorage(config.data_directory)
        self._guard = Guard(
            config.topology,
            config.name,
            secrets.token_hex(16),
            storage.read_promise(),
            storage.read_configuration(),
        )
        self._disk_executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="etcd-storage")
        binary = find_etcd_binary(config.etcd_binary)
        self._runner = MemberRunner(config, self._guard, tracker, binary, self._disk_executor)

    @property
    def pause_reason(self) -> str | None:
        """Why the local etcd member has been unable to commit for some seconds; otherwise None."""
        return self._guard.pause_reason

    @property
    def is_ledger_confirmed(self) -> asyncio.Event:
        """Set once the ledger is known to list this replica, and its data directory is of no other one."""
        return self._runner.is_ledger_confirmed

    @property
    def stored_version(self) -> int:
        """That of the configuration on this replica's disk."""
        return self._guard.stored_version

    @property
    def _tick_seconds(self) -> float:
        return SERVING_TICK_SECONDS if self._guard.phase is Phase.SERVING else TICK_SECONDS

    async def run(self) -> None:
        """Supervise until cancelled, which also ends the etcd process."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._serve_peers())
                tasks.create_task(self._advance_clock())
                tasks.create_task(self._maintain_disk_reserve())
                tasks.create_task(self._follow_configuration(tasks))
                tasks.create_task(self._store_configurations())
                while True:
                    task = self._guard.task
                    execution = tasks.create_task(self._execute_task(task))
                    while self._guard.task is task:
                        await asyncio.sleep(self._tick_seconds)
                    execution.cancel()
                    await asyncio.wait([execution])
        finally:
            self._disk_executor.shutdown(cancel_futures=True)

    async def _serve_peers(self) -> None:
        async def handle_request(request: GuardRequest, _: PeerIdentity) -> Status:
            return self._guard.handle_request(request)

        context = create_tls_context(self._config.tls, is_server=True)
        host, port = self._config.listen_host, self._guard.replica.guard_port
        await serve_rpc(
            host,
            port,
            context,
            GUARD_PROTOCOL,
            GuardRequest,
            [PEER_ROLE],
            handle_request,
            self._timeout_seconds,
        )

    async def _follow_configuration(self, tasks: asyncio.TaskGroup) -> None:
        polls: dict[ReplicaEndpoint, asyncio.Task[None]] = {}
        while True:
            self._tracker.update_configuration(self._guard.own_configuration)
            peers = set(self._guard.peers.values())
            for replica in polls.keys() - peers:
                polls.pop(replica).cancel()
            for replica in peers - polls.keys():
                polls[replica] = tasks.create_task(self._poll_peer(replica))
            await asyncio.sleep(self._tick_seconds)

    async def _store_configurations(self) -> None:
        while True:
            # After a failure, the next change waits for the other replicas' disks.
            with contextlib.suppress(OSError):
                await self._runner.store_configuration()
            await asyncio.sleep(SERVING_TICK_SECONDS)

    async def _poll_peer(self, replica: ReplicaEndpoint) -> None:
        endpoint = Endpoint(name=replica.name, host=replica.host, port=replica.guard_port)
        context = create_tls_context(self._config.tls, is_server=False)
        with contextlib.closing(
            RpcClient(endpoint, context, GUARD_PROTOCOL, PEER_ROLE, self._timeout_seconds)
        ) as client:
            while True:
                request, status = self._guard.get_request(replica.name), None
                with contextlib.suppress(GuildhallError):
                    status = await client.call(request, Status, self._timeout_seconds)
                self._guard.handle_response(replica.name, request, status)
                is_serving = self._guard.phase is Phase.SERVING
                await asyncio.sleep(SERVING_POLL_INTERVAL_SECONDS if is_serving else TICK_SECONDS)

    async def _advance_clock(self) -> None:
        """Counting ticks instead of elapsed time keeps a pause of this process from expiring timeouts."""
        previous_reason = None
        while True:
            request = self._guard.get_request(self._config.name)
            self._guard.handle_response(self._config.name, request, self._guard.handle_request(request))
            self._guard.advance_time(self._tick_seconds)
            if self._guard.pause_reason not in (None, previous_reason):
                logger.warning("%s", self._guard.pause_reason)
            previous_reason = self._guard.pause_reason
            await asyncio.sleep(self._tick_seconds)

    async def _maintain_disk_reserve(self) -> None:
        reserve = DiskReserve(self._config.data_directory, self._config.min_free_bytes)
        with contextlib.closing(reserve):
            while True:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(reserve.update_size, self._guard.phase is Phase.SERVING)
                await asyncio.sleep(SERVING_TICK_SECONDS)

    async def _execute_task(self, task: Task) -> None:
        """Pass the results of task to the guard, unless the guard has begun another task meanwhile."""

        def handle_probe(is_committed: bool) -> None:
            if self._guard.task is task:
                self._guard.handle_probe(is_committed)

        def handle_stalled_start() -> None:
            if self._guard.task is task:
                self._guard.handle_stalled_start()

        logger.info("etcd guard task: %s", task)
        try:
            if isinstance(task, Inspect):
                report = await self._runner.inspect_storage(task)
                logger.info("etcd guard report: %s", report)
                if self._guard.task is task:
                    self._guard.handle_report(report)
            elif isinstance(task, Register):
                member_id = await self._runner.register_member(task)
                if self._guard.task is task:
                    self._guard.handle_registration(task.cluster_id, member_id)
            elif isinstance(task, RunMember):
                await self._runner.run_member(task, handle_probe, handle_stalled_start)
        except* (GuildhallError, OSError) as errors:
            logger.warning("etcd guard task %s failed: %s", type(task).__name__, errors.exceptions[0])
            if self._guard.task is task:
                self._guard.handle_task_failure(textwrap.shorten(str(errors.exceptions[0]), MAX_ERROR_LENGTH))

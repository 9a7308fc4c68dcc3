"""Executes the guard's tasks on the local disk and etcd process."""

import asyncio
import contextlib
import itertools
import logging
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from concurrent.futures import Executor
from dataclasses import replace
from pathlib import Path
from typing import TypeVar, TypeVarTuple

import aiohttp
import msgspec

from guildhall.config import LedgerConfig, ReplicaEndpoint
from guildhall.config.cluster import ADOPTED_VERSION, ConfigurationTracker
from guildhall.errors import ConflictError, IntegrityError, UnavailableError
from guildhall.ledger.etcd.client.gateway import (
    FIRST_KEY,
    Gateway,
    create_session,
    format_address,
    get_client_url,
)
from guildhall.ledger.etcd.client.rollback import report_rollback
from guildhall.ledger.etcd.log_files.raft_log import RaftLog, create_seed_log, is_publication_in_snapshot
from guildhall.ledger.etcd.log_files.wal_end import WalEndRecorder
from guildhall.ledger.etcd.supervisor.binary import check_cluster_series
from guildhall.ledger.etcd.supervisor.bootstrap import DIGEST_KEY
from guildhall.ledger.etcd.supervisor.commit_position import (
    CommitPosition,
    GenerationOrigin,
    read_commit_position,
    write_commit_position,
)
from guildhall.ledger.etcd.supervisor.first_election import start_first_election
from guildhall.ledger.etcd.supervisor.generations import split_cluster_id
from guildhall.ledger.etcd.supervisor.guard import MAX_BACKOFF_FACTOR, Guard, Inspect, Register, RunMember
from guildhall.ledger.etcd.supervisor.membership import MembershipEditor
from guildhall.ledger.etcd.supervisor.messages import Report
from guildhall.ledger.etcd.supervisor.process import SNAPSHOT_ENTRY_COUNT, create_member_options, run_etcd
from guildhall.ledger.etcd.supervisor.quota import deactivate_space_alarms
from guildhall.ledger.etcd.supervisor.slow_disks import SlowDiskMonitor
from guildhall.ledger.etcd.supervisor.storage import MemberStorage
from guildhall.ledger.etcd.supervisor.verification import isolate_log, verify_database
from guildhall.ledger.keyspace.configuration import (
    CONFIGURATION_READ,
    decode_configuration,
    write_configuration,
)
from guildhall.ledger.keyspace.transactions import Get
from guildhall.transport.tls import create_tls_context

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

PROBE_INTERVAL_SECONDS = 0.5
PROBE_RETRY_SECONDS = 0.05
# A member that serves only its open connections fails the first probe of the next one.
PROBES_PER_CONNECTION = 10
STALLED_START_SECONDS = 0.3
WAL_END_INTERVAL_SECONDS = 0.5
MAINTENANCE_INTERVAL_SECONDS = 10
MAINTENANCE_TIMEOUT_SECONDS = 60
# How often a member looks for surplus members during a change of the voters.
CHANGE_INTERVAL_SECONDS = 0.2

logger = logging.getLogger(__name__)


class MemberRunner:
    """disk_executor has one thread, so disk work that outlives a cancelled task precedes the next task's."""

    def __init__(
        self,
        config: LedgerConfig,
        guard: Guard,
        tracker: ConfigurationTracker,
        binary: Path,
        disk_executor: Executor,
    ) -> None:
        self.is_ledger_confirmed = asyncio.Event()
        self._config = config
        self._guard = guard
        self._tracker = tracker
        self._replica = guard.replica
        # The ledger to which the data directory belongs, once that is known.
        self._ledger_id = guard.own_configuration.ledger_id
        self._binary = binary
        self._disk_executor = disk_executor
        self._storage = MemberStorage(config.data_directory)
        # The member whose start stalled. Its successor is not checked, so that slow starts cannot loop.
        self._stalled_task: RunMember | None = None
        self._commit_position = read_commit_position(config.data_directory)

    async def store_configuration(self) -> None:
        """Store the guard's configuration, unless the disk may belong to another ledger. Raises OSError."""
        configuration = self._guard.own_configuration
        if not self._guard.is_configuration_stored and configuration.ledger_id == self._ledger_id:
            await self._run_on_disk(self._storage.write_configuration, configuration)
            self._guard.handle_stored_configuration(configuration)

    async def inspect_storage(self, task: Inspect) -> Report:
        report = await self._inspect_log(task)
        is_new = report.position is None and await self._run_on_disk(self._storage.is_new)
        return msgspec.structs.replace(report, commit_position=self._commit_position, is_new=is_new)

    async def _inspect_log(self, task: Inspect) -> Report:
        log = await self._run_on_disk(self._storage.read_log)
        try:
            await self._run_on_disk(self._storage.prepare_generation, task.round_id.generation)
            if task.ledger_id is not None:
                log = await self._assign_ledger_id(task.ledger_id)
            # Until any member can have a snapshot, a seed rebuilds the database from its checksummed log.
            if log and log.position.generation and log.position.index >= SNAPSHOT_ENTRY_COUNT:
                return await self._inspect_database(log, task.round_id.generation)
        except (OSError, UnavailableError) as error:
            return msgspec.structs.replace(_create_report(log), storage_error=str(error))
        return _create_report(log)

    async def register_member(self, task: Register) -> int | None:
        """Return a voter's new member ID. A replica that cannot write fails before it changes the members."""
        ledger_id, generation = split_cluster_id(task.cluster_id)
        log = await self._run_on_disk(self._storage.read_log)
        async with create_session(create_tls_context(self._config.tls, is_server=False)) as session:
            gateway = Gateway(session, get_client_url(task.peer), task.timeout_seconds)
            # A disk from before the ledger's first start lacks only the ID.
            if log and log.bootstrap_digest is not None:
                stored = (await gateway.run_transaction((), [Get(DIGEST_KEY)])).values.get(DIGEST_KEY)
                if stored and int(stored.value) == log.bootstrap_digest:
                    log = await self._assign_ledger_id(ledger_id)
            await self._check_commit_position(task, gateway)
            self._check_ledger(log, ledger_id)
            editor = self._create_editor(
                session, get_client_url(task.peer), task.cluster_id, task.timeout_seconds
            )
            configuration = (await editor.read_membership()).configuration
            self._guard.handle_configuration(configuration)
            await self.store_configuration()
            if not configuration.has_replica(self._replica):
                raise ConflictError(
                    f"configuration version={configuration.version} has no {self._replica.name} at "
                    f"{self._replica.host}:{self._replica.port}: add it with `guildhall deploy apply`, or "
                    "stop it if it was removed"
                )
            self.is_ledger_confirmed.set()
            await self._run_on_disk(self._storage.prepare_generation, generation)
            await _check_peer_port(task.peer, task.timeout_seconds)
            await asyncio.to_thread(check_cluster_series, self._binary, await gateway.read_cluster_series())
            if log is None and self._replica.name not in configuration.all_voters:
                await self._run_on_disk(self._storage.mark_as_new)
            if self._replica.name not in configuration.voters:
                return None
            # A replaced machine that returns with its old address and data must not evict its replacement.
            allow_address_change = (
                task.is_address_known or log is None or configuration.version > ADOPTED_VERSION
            )
            return await editor.register_member(
                configuration.version, allow_address_change=allow_address_change
            )

    async def run_member(
        self, task: RunMember, handle_probe: Callable[[bool], None], handle_stalled_start: Callable[[], None]
    ) -> None:
        """Run etcd until it exits or is found corrupt. handle_probe is told whether each probe committed."""
        log = await self._run_on_disk(self._storage.read_log)
        self._check_ledger(log, split_cluster_id(task.cluster_id)[0])
        self.is_ledger_confirmed.set()
        await self.store_configuration()
        directory = await self._run_on_disk(self._create_directory, task, log)
        context = create_tls_context(self._config.tls, is_server=False)
        # The certificate names the advertised host, but the local member is dialed at listen_host.
        context.check_hostname = False
        url = f"https://{format_address(self._config.listen_host, self._replica.etcd_client_port)}"
        options = create_member_options(self._config, self._replica)
        async with (
            self._record_wal_end(directory),
            run_etcd(self._binary, directory, options) as process,
            create_session(context) as session,
            contextlib.aclosing(self._probe_member(context, url, task.cluster_id)) as probes,
            asyncio.TaskGroup() as tasks,
        ):
            has_committed = asyncio.Event()
            gateway = Gateway(session, url, MAINTENANCE_TIMEOUT_SECONDS)
            tasks.create_task(self._maintain_member(gateway, directory, has_committed))
            tasks.create_task(self._follow_voters(session, url, task.cluster_id, has_committed))
            tasks.create_task(self._monitor_disks(gateway, has_committed))
            if task.seeded_replicas:
                address = format_address(self._config.listen_host, self._replica.etcd_peer_port)
                tasks.create_task(start_first_election(session, task, address))
            if task.origin:
                tasks.create_task(self._record_commit_position(gateway, task.origin, has_committed))
            tasks.create_task(
                self._detect_stalled_start(task, directory, has_committed, handle_stalled_start)
            )
            async for is_committed in probes:
                handle_probe(is_committed)
                if is_committed:
                    has_committed.set()
                await process.monitor_exit(PROBE_INTERVAL_SECONDS if is_committed else PROBE_RETRY_SECONDS)

    def _create_editor(
        self, session: aiohttp.ClientSession, url: str, cluster_id: int, timeout_seconds: float
    ) -> MembershipEditor:
        def create_gateway(replica: ReplicaEndpoint) -> Gateway:
            return Gateway(session, get_client_url(replica), timeout_seconds)

        gateway = Gateway(session, url, timeout_seconds)
        return MembershipEditor(gateway, create_gateway, self._config.topology, self._replica, cluster_id)

    async def _assign_ledger_id(self, ledger_id: int) -> RaftLog | None:
        await self._run_on_disk(self._storage.assign_ledger_id, ledger_id)
        return await self._run_on_disk(self._storage.read_log)

    async def _check_commit_position(self, task: Register, gateway: Gateway) -> None:
        """Pause a ledger that recovered without entries of this replica, whose log may be their only copy."""
        if not (position := self._commit_position) or not task.origin:
            return
        # The status behind task may be outdated, so only a new commit shows that an earlier generation runs.
        header, _ = await gateway.commit_transaction((), (), ())
        is_same_ledger = split_cluster_id(header.cluster_id)[0] == split_cluster_id(position.cluster_id)[0]
        is_earlier = header.cluster_id < position.cluster_id
        if is_same_ledger and (is_earlier or position.is_lost_in_generation(task.cluster_id, task.origin)):
            evidence = f"it recovered without index={position.index} of {self._replica.name}"
            raise ConflictError(await report_rollback(gateway, evidence))

    def _check_ledger(self, log: RaftLog | None, ledger_id: int) -> None:
        """Raise ConflictError if log is of another ledger, since a new member would replace that log."""
        if log and log.position.ledger_id != ledger_id:
            raise ConflictError(
                f"data_directory={self._config.data_directory} belongs to another ledger than the other "
                "replicas, or is from before a restore: correct the path, or run `guildhall ledger replace`"
            )
        self._ledger_id = ledger_id

    @contextlib.asynccontextmanager
    async def _record_wal_end(self, directory: Path) -> AsyncIterator[None]:
        """Record the end of the member's log periodically, and once more on exit."""
        recorder = WalEndRecorder(directory)

        async def record_end() -> None:
            # After a failure, the previous record is still a valid lower bound.
            with contextlib.suppress(OSError):
                await self._run_on_disk(recorder.record_end)

        async def record_periodically() -> None:
            while True:
                await record_end()
                await asyncio.sleep(WAL_END_INTERVAL_SECONDS)

        task = asyncio.create_task(record_periodically())
        try:
            yield
        finally:
            task.cancel()
            await record_end()

    async def _record_commit_position(
        self, gateway: Gateway, origin: GenerationOrigin, has_committed: asyncio.Event
    ) -> None:
        # Until then, a seed's commit index includes entries that no majority holds.
        await has_committed.wait()
        while True:
            # After a failure, the previous position is still a valid lower bound.
            with contextlib.suppress(OSError, UnavailableError):
                status = await gateway.read_status()
                position = CommitPosition(status.header.cluster_id, status.commit_index, origin)
                self._commit_position = position
                await self._run_on_disk(write_commit_position, self._config.data_directory, position)
            await asyncio.sleep(WAL_END_INTERVAL_SECONDS)

    async def _inspect_database(self, log: RaftLog, generation: int) -> Report:
        directory = await self._run_on_disk(self._storage.create_scratch_directory, isolate_log(log))
        try:
            revision_sums = await verify_database(self._binary, directory)
        except IntegrityError as error:
            # This raises OSError if the check failed because the disk filled up meanwhile.
            await self._run_on_disk(self._storage.prepare_generation, generation)
            logger.error("the etcd database is corrupt: %s", error)
            return Report(None)
        return msgspec.structs.replace(
            _create_report(log), revision_sums=revision_sums, last_indexes=log.get_last_indexes()
        )

    def _create_directory(self, task: RunMember, log: RaftLog | None) -> Path:
        self._storage.prepare_generation(split_cluster_id(task.cluster_id)[1])
        if not task.seeded_replicas:
            return self._storage.create_member_directory(self._create_joining_log(task, log))
        if log is None:
            raise IntegrityError("the log became unreadable after it was reported")
        seed_log = create_seed_log(log, task.cluster_id, task.member_id, task.seeded_replicas)
        return self._storage.create_member_directory(seed_log)

    def _create_joining_log(self, task: RunMember, log: RaftLog | None) -> RaftLog:
        """Return an empty log, or the snapshot that a stalled member has just received from this cluster."""
        if (stalled := self._stalled_task) and log:
            is_reusable = (log.cluster_id, log.member_id) == (task.cluster_id, stalled.member_id)
            if is_reusable:
                return replace(log, member_id=task.member_id, entries={})
        return RaftLog(task.cluster_id, task.member_id)

    async def _detect_stalled_start(
        self, task: RunMember, directory: Path, has_committed: asyncio.Event, report_stall: Callable[[], None]
    ) -> None:
        """etcd serves once it applies its own publication, and waits 6 s or more if a snapshot skips that."""
        while not (self._stalled_task or has_committed.is_set()):
            is_skipped = await self._run_on_disk(is_publication_in_snapshot, directory, task.member_id)
            await asyncio.sleep(STALLED_START_SECONDS if is_skipped else PROBE_RETRY_SECONDS)
            if is_skipped and not has_committed.is_set():
                self._stalled_task = task
                report_stall()
        await has_committed.wait()
        self._stalled_task = None

    async def _probe_member(self, context: ssl.SSLContext, url: str, cluster_id: int) -> AsyncGenerator[bool]:
        backoff_factor, timeout_seconds = 1, self._config.topology.failure_timeout_seconds
        while True:
            async with create_session(context) as session:
                gateway = Gateway(session, url, MAINTENANCE_TIMEOUT_SECONDS)
                for _ in range(PROBES_PER_CONNECTION):
                    try:
                        async with asyncio.timeout(backoff_factor * timeout_seconds):
                            await self._read_configuration(gateway, cluster_id)
                    except TimeoutError:
                        backoff_factor = 1 + backoff_factor % MAX_BACKOFF_FACTOR
                        yield False
                    except UnavailableError:
                        yield False
                    else:
                        backoff_factor = 1
                        yield True

    async def _read_configuration(self, gateway: Gateway, cluster_id: int) -> None:
        """Pass the configuration to the guard. A ledger without one adopts that of its first members."""
        configuration = decode_configuration(await gateway.run_transaction((), [CONFIGURATION_READ]))
        if configuration is None:
            configuration = msgspec.structs.replace(
                self._guard.own_configuration,
                version=ADOPTED_VERSION,
                ledger_id=split_cluster_id(cluster_id)[0],
            )
            configuration = decode_configuration(await write_configuration(gateway, configuration))
        assert configuration
        self._guard.handle_configuration(configuration)

    async def _follow_voters(
        self, session: aiohttp.ClientSession, url: str, cluster_id: int, has_committed: asyncio.Event
    ) -> None:
        """Outside a change, a surplus member can only result from a delayed request."""
        await has_committed.wait()
        editor = self._create_editor(session, url, cluster_id, self._config.topology.failure_timeout_seconds)
        interval_count = round(MAINTENANCE_INTERVAL_SECONDS / CHANGE_INTERVAL_SECONDS)
        for index in itertools.count(1):
            if self._guard.own_configuration.joint_voters or index % interval_count == 0:
                with contextlib.suppress(UnavailableError):
                    await editor.remove_surplus_members()
            await asyncio.sleep(CHANGE_INTERVAL_SECONDS)

    async def _monitor_disks(self, gateway: Gateway, has_committed: asyncio.Event) -> None:
        await has_committed.wait()
        topology = self._config.topology
        async with create_session(create_tls_context(self._config.tls, is_server=False)) as session:
            await SlowDiskMonitor(
                self._replica.name,
                gateway,
                lambda replica: Gateway(session, get_client_url(replica), topology.failure_timeout_seconds),
                self._tracker,
            ).run()

    async def _maintain_member(self, gateway: Gateway, directory: Path, has_committed: asyncio.Event) -> None:
        await has_committed.wait()
        logger.info("the etcd member in %s is serving", directory)
        await self._run_on_disk(self._storage.confirm_member, directory)
        start_key = FIRST_KEY
        while True:
            try:
                _, start_key = await gateway.read_local_page(start_key)
                await deactivate_space_alarms(gateway)
            except UnavailableError as error:
                logger.debug("etcd maintenance is postponed: %s", error)
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)

    async def _run_on_disk(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._disk_executor, function, *arguments)


async def _check_peer_port(peer: ReplicaEndpoint, timeout_seconds: float) -> None:
    """etcd blocks for seconds while it removes a member whose packets are dropped."""
    try:
        async with asyncio.timeout(timeout_seconds):
            _, writer = await asyncio.open_connection(peer.host, peer.etcd_peer_port)
    except OSError as error:
        raise UnavailableError(
            f"cannot connect to etcd_peer_port={peer.etcd_peer_port} of {peer.name}"
        ) from error
    writer.close()


def _create_report(log: RaftLog | None) -> Report:
    if log is None:
        return Report(None)
    return Report(
        log.position,
        is_torn=log.is_torn,
        is_from_earlier_release=log.is_from_earlier_release,
        bootstrap_digest=log.bootstrap_digest,
    )

"""One replica's request handlers and background tasks. Disk work runs on threads, never on the event loop."""

import asyncio
import contextlib
import functools
import logging
import secrets
import shutil
import time
from collections.abc import Awaitable, Callable, Iterator

from msgspec.structs import replace
from prometheus_client import Gauge, Histogram

from guildhall.accounting.records import Head
from guildhall.config import LedgerConfig
from guildhall.config.cluster import ClusterConfiguration
from guildhall.errors import GuildhallError, KnownLossError, NotFoundError, NotRestoredError, UnavailableError
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.replica.capacity import CapacityMonitor
from guildhall.ledger.replica.core import BehindHeadError, ReplicaCore
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.member_history import find_unindexed_segment, index_segment
from guildhall.ledger.replica.queries import answer_query, classify_query
from guildhall.ledger.replica.read_scheduler import ReadCost, ReadScheduler
from guildhall.ledger.replica.repair import Repairer
from guildhall.ledger.replica.scrubber import scrub_store
from guildhall.ledger.replica.sweeper import Sweeper
from guildhall.ledger.replica.writer import Writer
from guildhall.ledger.replication import replica_messages as messages
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.replication.replica_group import create_lost_blob_error
from guildhall.ledger.replication.replica_transfer import TransferMessage, TransferServer
from guildhall.ledger.store.step_store import StepStore
from guildhall.transport.rpc import serve_rpc
from guildhall.transport.tls import PeerIdentity, create_tls_context
from guildhall.wire.protocols import REPLICA_PROTOCOL

CALLER_ROLES = ("orchestrator", "worker", "api", "ledger", "operator")
REPAIR_INTERVAL_SECONDS = 0.2
# How often etcd is read, and how long a failed background task waits before its next attempt.
POLL_INTERVAL_SECONDS = 1.0
# The pause between two scrubs of the whole store, and between two checks of the open segments.
SCRUB_INTERVAL_SECONDS = 10.0
# How long a request waits for a starting replica to verify its history.
VERIFY_TIMEOUT_SECONDS = 2.0
# The status reports a disk write that has been in progress for this long.
STALLED_WRITE_SECONDS = 10.0

MODEL_VERSION = Gauge("guildhall_ledger_model_version", "The latest committed version that the replica holds")
STORAGE_BYTES = Gauge("guildhall_ledger_storage_bytes", "The size of the step store")
IS_CONVERGED = Gauge("guildhall_ledger_converged", "1 while training is paused because it no longer improves")
SECONDS_UNTIL_FULL = Gauge("guildhall_ledger_seconds_until_full", "Projected time until training pauses")
PENDING_REPAIRS = Gauge("guildhall_ledger_pending_repairs", "Segments and assets to check or copy")
STORE_SECONDS = Histogram("guildhall_ledger_store_seconds", "Time to verify and store one group of steps")

logger = logging.getLogger(__name__)


class ReplicaServer:
    """peers reaches the other replicas. get_etcd_pause_reason supplies the state of the etcd member.

    Until is_ledger_confirmed is set, the disk may be another ledger's, so only GetStatus is answered.
    The same holds once the replica is removed. get_stored_version supplies that of the configuration file.
    """

    def __init__(
        self,
        config: LedgerConfig,
        metadata: MetadataStore,
        peers: ReplicaClient,
        get_etcd_pause_reason: Callable[[], str | None],
        is_ledger_confirmed: asyncio.Event | None = None,
        get_stored_version: Callable[[], int] = lambda: 0,
    ) -> None:
        (self.endpoint,) = (replica for replica in config.topology.replicas if replica.name == config.name)
        self._peers = peers
        self._get_stored_version = get_stored_version
        self._configuration = ClusterConfiguration.from_topology(config.topology)
        # That of _configuration before the latest view was read.
        self._view_configuration_version = 0
        # The head's model version in the first view that was read under that configuration.
        self._configuration_model_version = 0
        self._config = config
        self._metadata = metadata
        self._get_etcd_pause_reason = get_etcd_pause_reason
        self._is_ledger_confirmed = is_ledger_confirmed
        self._store = StepStore(config.data_directory)
        self._core = ReplicaCore(self._store)
        self._reads = ReadScheduler()
        self._history = History(self._core, self._store, self._reads.yield_to_writer)
        self._writer = Writer(self._history, peers)
        self._sweeper = Sweeper(self._store)
        self._capacity = CapacityMonitor(config.name, config.max_storage_bytes, config.min_free_bytes)
        self._repairer = Repairer(
            self._history,
            self._writer,
            peers,
            self._capacity.get_limit_reason,
            config.topology.round_trip_seconds,
        )
        # Read from etcd by this process. The head of a request may be one that a restore has abandoned.
        self._latest_head: Head | None = None
        self._has_unknown_request_head = False
        self._is_view_current = False
        self._catch_up_failure: str | None = None
        self._rollback_reason: str | None = None
        self._process_nonce = secrets.token_hex(8)
        # Whether another process has registered this replica's name since this one did.
        self._is_superseded = False

    async def run(self, port: int) -> None:
        """Recover from disk, then serve on port until cancelled."""
        with contextlib.closing(self._writer), contextlib.closing(self._reads):
            await self._writer.recover_from_storage()
            logger.info("recovered committed model_version=%d from disk", self._core.committed_version)
            with contextlib.suppress(OSError):
                await self._measure_capacity()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._serve_requests(port))
                tasks.create_task(_run_periodically(self._measure_capacity, REPAIR_INTERVAL_SECONDS))
                if self._is_ledger_confirmed:
                    await self._is_ledger_confirmed.wait()
                tasks.create_task(self._register_incarnation())
                tasks.create_task(_run_periodically(self._poll_head, POLL_INTERVAL_SECONDS))
                tasks.create_task(_run_periodically(self._follow_head, REPAIR_INTERVAL_SECONDS))
                await self._writer.is_history_verified.wait()
                for action, interval_seconds in (
                    (self._repairer.repair_assets, REPAIR_INTERVAL_SECONDS),
                    (self._repairer.retry_lost_assets, POLL_INTERVAL_SECONDS),
                    (self._repairer.repair_segments, REPAIR_INTERVAL_SECONDS),
                    (self._repairer.repair_blobs, REPAIR_INTERVAL_SECONDS),
                    (self._index_next_segment, POLL_INTERVAL_SECONDS),
                    (self._load_month_ends, REPAIR_INTERVAL_SECONDS),
                    (self._store_segment_hashes, POLL_INTERVAL_SECONDS),
                    (self._apply_retention, POLL_INTERVAL_SECONDS),
                    (self._writer.repair_open_segments, SCRUB_INTERVAL_SECONDS),
                    (self._scrub_store, SCRUB_INTERVAL_SECONDS),
                ):
                    tasks.create_task(_run_periodically(action, interval_seconds))

    def follow_configuration(self, configuration: ClusterConfiguration) -> None:
        self._configuration = configuration
        self._peers.tracker.update_configuration(configuration.exclude_replica(self._config.name))

    async def _serve_requests(self, port: int) -> None:
        await serve_rpc(
            self._config.listen_host,
            port,
            create_tls_context(self._config.tls, is_server=True),
            REPLICA_PROTOCOL,
            TransferMessage,
            CALLER_ROLES,
            TransferServer(self._handle_request).handle_message,
            self._config.topology.failure_timeout_seconds,
        )

    async def _handle_request(self, request: messages.ReplicaRequest, peer: PeerIdentity) -> object:
        run_read = functools.partial(self._reads.run_read, is_for_client=peer.role == "api")
        await self._admit_request(request)
        match request:
            case messages.StorePayloads():
                self._core.check_epoch(request.epoch)
                self._observe_head(request.head)
                with self._guard_write(), STORE_SECONDS.time(), self._reads.prioritize_write():
                    return await self._writer.store_payloads(request)
            case messages.AnnounceHead(head):
                self._observe_head(head)
                return None
            case messages.PutAsset(data):
                with self._guard_write():
                    await asyncio.to_thread(self._store.write_asset, data)
                return None
            case messages.PutSettlement(data):
                incarnation = self._core.get_incarnation()
                with self._report_write():
                    await asyncio.to_thread(self._store.write_asset, data)
                return incarnation
            case messages.GetAsset(sha256):
                if asset := await run_read(lambda: self._store.read_asset(sha256), ReadCost.FILE):
                    return asset
                raise NotFoundError(f"no asset has sha256={sha256}")
            case messages.GetIntactFrames(segment_index):
                return await asyncio.to_thread(self._store.read_intact_frames, segment_index)
            case messages.GetStatus():
                return self._get_status()
            case _:
                self._observe_head(request.head)
                cost = classify_query(self._history, request)
                return await run_read(lambda: self._answer_query(request, peer), cost)

    def _answer_query(self, request: messages.ReadRequest, peer: PeerIdentity) -> object:
        try:
            return answer_query(self._history, request)
        except NotRestoredError as error:
            # A replica goes on to ask the others, in case the operator has put the file back on one of them.
            if isinstance(request, messages.GetBlob) and self._store.is_blob_lost(
                request.model_version, request.kind
            ):
                if peer.role == messages.REPLICA_ROLE:
                    raise KnownLossError(str(error)) from None
                raise create_lost_blob_error(error) from None
            raise

    async def _admit_request(self, request: messages.ReplicaRequest) -> None:
        """Raise UnavailableError while the disk may hold another history, or the replica is removed."""
        if isinstance(request, messages.GetStatus):
            return
        if reason := self._describe_removal():
            raise UnavailableError(reason)
        is_verified = self._writer.is_history_verified
        if is_verified.is_set():
            return
        is_confirmed = self._is_ledger_confirmed is None or self._is_ledger_confirmed.is_set()
        # Replicas whose open segments are all damaged need each other's frames to verify their histories.
        if is_confirmed and isinstance(request, messages.GetIntactFrames):
            return
        try:
            await asyncio.wait_for(
                is_verified.wait(), 0 if self._catch_up_failure else VERIFY_TIMEOUT_SECONDS
            )
        except TimeoutError:
            raise UnavailableError(
                self._catch_up_failure or f"{self._config.name} has not verified its history against etcd yet"
            ) from None

    def _guard_write(self) -> contextlib.AbstractContextManager[None]:
        """Like _report_write, but refuse the write at a storage limit."""
        if reason := self._capacity.get_limit_reason():
            raise UnavailableError(reason)
        return self._report_write()

    @contextlib.contextmanager
    def _report_write(self) -> Iterator[None]:
        """Report a failure of the write as the pause reason."""
        try:
            yield
        except OSError as error:
            self._capacity.record_write_result(time.monotonic(), error)
            raise UnavailableError(self._capacity.get_pause_reason(time.monotonic())) from error
        self._capacity.record_write_result(time.monotonic(), None)

    def _get_status(self) -> messages.ReplicaStatus:
        lost_assets = tuple(sorted(self._history.repairs.lost_assets))
        repair_count = self._count_pending_repairs()
        complete_version = self._repairer.find_complete_version() if self._is_view_current else -1
        is_complete = complete_version >= self._configuration_model_version
        return messages.ReplicaStatus(
            model_version=self._core.committed_version,
            storage_bytes=self._capacity.storage_bytes,
            seconds_until_full=self._capacity.estimate_seconds_until_full(),
            pause_reason=self._describe_removal()
            or self._describe_supersession()
            or self._describe_stalled_write()
            or self._capacity.get_pause_reason(time.monotonic())
            or self._get_etcd_pause_reason()
            or self._rollback_reason
            or self._catch_up_failure,
            clock_time=time.time(),
            pending_repair_count=repair_count + len(lost_assets),
            lost_assets=lost_assets,
            configuration_version=self._get_stored_version(),
            complete_model_version=complete_version,
            complete_configuration_version=self._view_configuration_version if is_complete else 0,
            process_nonce=self._process_nonce,
        )

    def _describe_removal(self) -> str | None:
        if self._configuration.has_replica(self.endpoint):
            return None
        return f"{self._config.name} is not in version={self._configuration.version} of the configuration"

    def _describe_supersession(self) -> str | None:
        if not self._is_superseded:
            return None
        return (
            f"another process has registered as {self._config.name}, and {self.endpoint.host}:"
            f"{self.endpoint.port} does not lead to this one: stop the other process, and restart this one"
        )

    def _describe_stalled_write(self) -> str | None:
        if self._store.measure_pending_write_seconds() < STALLED_WRITE_SECONDS:
            return None
        return (
            f"a disk write of {self._config.name} has not completed within {STALLED_WRITE_SECONDS:g} s: "
            "check or replace that disk"
        )

    def _count_pending_repairs(self) -> int:
        """Return at least 1 while the replica cannot list everything that it lacks."""
        has_head = self._latest_head and self._latest_head.model_version <= self._core.committed_version
        return max(self._repairer.count_pending_repairs(), 0 if has_head and self._is_view_current else 1)

    def _observe_head(self, head: Head) -> None:
        """A request's head can commit stored steps, but only a head from etcd causes steps to be copied."""
        try:
            self._core.mark_committed(head)
        except BehindHeadError:
            self._has_unknown_request_head = True

    def _adopt_etcd_head(self, head: Head) -> None:
        if self._latest_head is None or head.model_version > self._latest_head.model_version:
            self._latest_head = head
        if self._writer.is_history_verified.is_set():
            with contextlib.suppress(BehindHeadError):
                self._core.mark_committed(head)

    async def _register_incarnation(self) -> None:
        while self._core.incarnation is None:
            try:
                incarnation, epoch, head = await self._metadata.register_replica(self._config.name)
            except UnavailableError:
                await asyncio.sleep(REPAIR_INTERVAL_SECONDS)
            else:
                self._core.register_incarnation(incarnation, epoch)
                self._adopt_etcd_head(head)
                logger.info("registered incarnation=%d at model_version=%d", incarnation, head.model_version)

    async def _poll_head(self) -> None:
        self._has_unknown_request_head = False
        own_incarnation = self._core.incarnation
        incarnation, head = await self._metadata.read_incarnation(self._config.name)
        self._adopt_etcd_head(head)
        if own_incarnation not in (None, incarnation) and own_incarnation == self._core.incarnation:
            logger.warning("another process has registered incarnation=%d of this replica", incarnation)
            # No commit would accept an acknowledgement.
            self._core.incarnation, self._is_superseded = None, True
        # Two processes that both registered again would invalidate each other without end.
        if self._is_superseded and await self._owns_address() and self._is_superseded:
            self._is_superseded = False
            await self._register_incarnation()

    async def _owns_address(self) -> bool:
        """Return whether the ledger lists this replica at an address that leads to this process."""
        if self._describe_removal():
            return False
        topology = replace(self._config.topology, replicas=(self.endpoint,))
        async with ReplicaClient(topology, self._config.tls) as client:
            status = (await client.get_statuses())[self._config.name]
        return status is not None and status.process_nonce == self._process_nonce

    async def _follow_head(self) -> None:
        if not self._writer.is_receiving_steps:
            await self._catch_up()
        if self._writer.is_history_verified.is_set():
            self._catch_up_failure = None
            await self._writer.write_due_snapshots()

    async def _catch_up(self) -> None:
        if self._has_unknown_request_head:
            await self._poll_head()
        if self._latest_head is None:
            return
        try:
            if self._capacity.get_limit_reason():
                await self._writer.verify_history(self._latest_head)
            else:
                await self._writer.catch_up(self._latest_head)
        except UnavailableError as error:
            self._catch_up_failure = (
                f"{self._config.name} lacks committed steps and cannot copy them: {error}"
            )
            raise

    async def _index_next_segment(self) -> None:
        segment_index = find_unindexed_segment(self._history)
        if segment_index is not None and self._capacity.get_limit_reason() is None:
            await self._reads.run_indexing(lambda: index_segment(self._history, segment_index))

    async def _load_month_ends(self) -> None:
        while (version := self._history.find_unloaded_month_end()) is not None:
            await self._reads.run_indexing(functools.partial(self._history.load_month_end, version))

    async def _store_segment_hashes(self) -> None:
        await asyncio.to_thread(self._history.store_segment_hashes)

    async def _scrub_store(self) -> None:
        while self._history.retention is None:
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS)
        await scrub_store(self._history)

    async def _apply_retention(self) -> None:
        configuration_version = self._configuration.version
        try:
            # Deleting by the previous view leaves readers with a slightly old head one interval to finish.
            if retention := self._history.retention:
                await asyncio.to_thread(self._sweeper.delete_expired_blobs, retention)
            view = await self._metadata.read_view(allow_rollback=True)
        except (GuildhallError, OSError):
            self._is_view_current = False
            raise
        self._rollback_reason = view.rollback_reason
        self._adopt_etcd_head(view.head)
        if state := self._history.get_committed_state():
            # Any version that this replica has not committed yet can be the best one, so none may expire.
            head = min(view.head, state.head, key=lambda head: head.model_version)
            self._history.update_retention(replace(view, head=head))
            self._is_view_current = True
            if configuration_version != self._view_configuration_version:
                self._configuration_model_version = view.head.model_version
            self._view_configuration_version = configuration_version
            IS_CONVERGED.set(state.progress.has_converged(view.control))

    async def _measure_capacity(self) -> None:
        def measure_sizes() -> tuple[int, int]:
            parts = self._store, self._history.member_index, self._history.cache_files
            storage_bytes = sum(part.measure_size() for part in parts)
            return storage_bytes, shutil.disk_usage(self._config.data_directory).free

        storage_bytes, free_bytes = await asyncio.to_thread(measure_sizes)
        self._capacity.add_measurement(time.monotonic(), storage_bytes, free_bytes)
        status = self._get_status()
        MODEL_VERSION.set(status.model_version)
        STORAGE_BYTES.set(status.storage_bytes)
        SECONDS_UNTIL_FULL.set(
            float("inf") if status.seconds_until_full is None else status.seconds_until_full
        )
        PENDING_REPAIRS.set(status.pending_repair_count)


async def _run_periodically(action: Callable[[], Awaitable[None]], interval_seconds: float) -> None:
    """Repeat action until cancelled. Logs only the first of consecutive failures."""
    is_failing = False
    while True:
        try:
            await action()
            is_failing = False
        except (GuildhallError, OSError) as error:
            if not is_failing:
                logger.warning("%s failed and will be retried: %s", action.__name__.lstrip("_"), error)
            is_failing = True
        await asyncio.sleep(POLL_INTERVAL_SECONDS if is_failing else interval_seconds)

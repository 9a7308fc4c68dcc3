"""The orchestrator's life cycle: stand by, acquire an epoch, lead it, and stand by again."""

import asyncio
import contextlib
import logging
import random

from guildhall.accounting.records import Head
from guildhall.accounting.steps.stoppages import count_stopped_members, list_stopped_tasks
from guildhall.config import OrchestratorConfig
from guildhall.errors import ExpiredError, FencedError, GuildhallError, UnavailableError
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.keyspace.transactions import TransactionStore
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.training.leadership import (
    EarlierReleaseError,
    Leadership,
    LeaderStatus,
    encode_node_indexes,
)
from guildhall.orchestrator.connections import WorkerConnections
from guildhall.orchestrator.election import (
    CutOffDetector,
    Election,
    ImpairmentDetector,
    IsolatedError,
    OutageTimer,
)
from guildhall.orchestrator.epoch import Components, EpochRunner
from guildhall.orchestrator.metrics import EPOCHS, IS_LEADER, STOPPED_MEMBERS, STOPPED_TASKS
from guildhall.orchestrator.pacing import Pacer
from guildhall.orchestrator.storage import LedgerWriter
from guildhall.schemas import WarmUp

HEARTBEATS_PER_TIMEOUT = 5
LEADER_READS_PER_TIMEOUT = 10

logger = logging.getLogger(__name__)


class Orchestrator:
    def __init__(
        self,
        config: OrchestratorConfig,
        store: TransactionStore,
        metadata: MetadataStore,
        replicas: ReplicaClient,
        draw_generator: random.Random | None = None,
    ) -> None:
        """Only a simulation may pass draw_generator, because members must not predict the draws."""
        connections = WorkerConnections(config, replicas.tracker)
        self._timeout_seconds = config.topology.failure_timeout_seconds
        self._election = Election(config.name, self._timeout_seconds)
        self._cut_off_detector = CutOffDetector(self._timeout_seconds)
        self._leadership = Leadership(store, config.name, replicas)
        self._components = Components(
            leadership=self._leadership,
            metadata=metadata,
            writer=LedgerWriter(config.topology, self._leadership, replicas),
            connections=connections,
            router=connections.router,
            pacer=Pacer(config),
            draw_generator=draw_generator or random.SystemRandom(),
        )
        self._pool = self._components.connections.pool
        self._slow_peers = self._components.connections.slow_peers
        self._impairment_detector = ImpairmentDetector(self._timeout_seconds, self._slow_peers)
        self._congestion_detector = connections.congestion_detector
        self._runner: EpochRunner | None = None
        # The epoch that would only add workers to the previous one, and so follow no failure.
        self._planned_epoch: int | None = None

    async def run(self) -> None:
        """Serve until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._components.connections.follow_workers())
            while True:
                epoch, head = await self._acquire_epoch()
                logger.info("leading epoch=%d from model_version=%d", epoch, head.model_version)
                EPOCHS.inc()
                with IS_LEADER.track_inprogress():
                    await self._lead_epoch(epoch, head)

    async def _acquire_epoch(self) -> tuple[int, Head]:
        loop = asyncio.get_running_loop()
        prefetch = asyncio.create_task(self._prefetch_snapshots())
        try:
            while True:
                try:
                    request_time = loop.time()
                    leader = await self._leadership.read_leader()
                    names, now = self._pool.connected_names, loop.time()
                    is_lost = self._components.connections.is_leader_lost(leader.epoch)
                    is_silent = self._election.observe_leader(
                        leader, request_time, now, has_workers=bool(names), is_lost=is_lost
                    )
                    if (
                        is_silent
                        or self._cut_off_detector.observe_status(leader.status, names, now)
                        or self._impairment_detector.observe_leader(leader, names, now)
                    ):
                        return await self._leadership.acquire_epoch(leader)
                except EarlierReleaseError as error:
                    logger.warning("%s", error)
                    await asyncio.sleep(self._timeout_seconds)
                except (UnavailableError, FencedError):
                    pass
                await asyncio.sleep(self._timeout_seconds / LEADER_READS_PER_TIMEOUT)
        finally:
            prefetch.cancel()

    async def _prefetch_snapshots(self) -> None:
        """Load the committed state while the leader's heartbeat is overdue, instead of after the takeover."""
        while True:
            await asyncio.sleep(self._timeout_seconds / LEADER_READS_PER_TIMEOUT)
            if self._election.is_takeover_likely(asyncio.get_running_loop().time()):
                with contextlib.suppress(GuildhallError, IsolatedError):
                    _, head = await self._components.metadata.read_head()
                    snapshot = await self._components.writer.load_snapshot(head)
                    self._pool.member_table.update_members(snapshot.state.control)
                    self._pool.inspector_cache.prepare_epoch(head)

    async def _lead_epoch(self, epoch: int, head: Head) -> None:
        had_workers = bool(self._pool.connected_names)
        if epoch != self._planned_epoch:
            self._congestion_detector.start_recovery(asyncio.get_running_loop().time())
        try:
            async with asyncio.TaskGroup() as group:
                heartbeats = group.create_task(self._send_heartbeats(epoch))
                committed = await self._components.writer.load_snapshot(head)
                self._runner = EpochRunner(epoch, committed, self._components)
                await self._runner.run_steps()
                heartbeats.cancel()
                if self._runner.membership.needs_other_workers and not self._runner.membership.failed_names:
                    self._planned_epoch = epoch + 1
        # Retention removes the state at head only after a later leader has committed more steps.
        except* (FencedError, ExpiredError):
            logger.warning("epoch=%d was superseded", epoch)
        except* IsolatedError:
            # Workers that are still starting are no evidence that a standby is better connected.
            if had_workers or self._pool.connected_names:
                self._election.record_yield(epoch)
        finally:
            self._runner = None
            self._congestion_detector.end_recovery()
            self._slow_peers.step_rate.end_epoch()
            STOPPED_MEMBERS.set(0)
            STOPPED_TASKS.set(0)

    async def _send_heartbeats(self, epoch: int) -> None:
        loop = asyncio.get_running_loop()
        # Half a timeout suffices, because a connection has already timed out when it leaves the pool.
        outage = OutageTimer("any worker", self._timeout_seconds / 2, loop.time())
        while True:
            if self._runner:
                version = self._runner.committed.head.model_version
                self._slow_peers.step_rate.record_version(version, loop.time())
            status = self._get_status(loop.time())
            self._cut_off_detector.record_own_status(status)
            STOPPED_MEMBERS.set(status.stopped_member_count)
            STOPPED_TASKS.set(len(status.stopped_tasks))
            with contextlib.suppress(UnavailableError):
                await self._leadership.send_heartbeat(epoch, status)
            outage.observe_reachability(bool(self._pool.connected_names), loop.time())
            await asyncio.sleep(self._timeout_seconds / HEARTBEATS_PER_TIMEOUT)

    def _get_initial_warm_up(self) -> WarmUp | None:
        return None if self._pool.statuses else WarmUp("workers", 0, len(self._components.router.workers))

    def _list_warming_workers(self, now: float) -> tuple[str, ...]:
        pool = self._pool
        warming_names = () if pool.warm_up.progress else pool.warm_up.warming_names
        warm_names = pool.get_readiness(now).keys() - warming_names
        return tuple(sorted(set(pool.connected_names) - warm_names))

    def _get_status(self, now: float) -> LeaderStatus:
        pause_reason = self._runner.get_pause_reason(now) if self._runner else None
        pause_reason = self._components.writer.pause_reason or pause_reason
        stopped_count, stopped_tasks = 0, tuple[str, ...]()
        if committed := self._runner and self._runner.committed:
            progress, version = committed.progress, committed.head.model_version
            stopped_count = count_stopped_members(progress, version)
            stopped_tasks = list_stopped_tasks(progress, committed.state.control, version)
        node_indexes = self._pool.get_connected_node_indexes()
        return LeaderStatus(
            stopped_member_count=stopped_count,
            stopped_tasks=stopped_tasks,
            live_workers=tuple(sorted(self._pool.connected_names)),
            slow_workers=tuple(sorted(self._slow_peers.slow_names)),
            delay_seconds=self._slow_peers.get_own_delay(),
            warming_workers=self._list_warming_workers(now),
            # A leader that cannot train may be about to yield, and its standby must then not wait longer.
            is_recovering=self._congestion_detector.is_recovering(now) and not pause_reason,
            agent_count=len(node_indexes),
            connected_nodes=encode_node_indexes(node_indexes),
            ready_member_count=len(
                frozenset[str]().union(*(status.ready_member_ids for status in self._pool.statuses.values()))
            ),
            pause_reason=pause_reason or self._pool.get_repeated_failure(),
            warm_up=self._runner.get_warm_up() if self._runner else self._get_initial_warm_up(),
            small_group_count=self._pool.small_group_count,
        )

"""Performs the I/O of one epoch's Pipeline."""

import asyncio
import contextlib
import logging
import random
import time
from dataclasses import dataclass

from guildhall.accounting.control.events import NodeDataChanged, NodeEnrolled
from guildhall.accounting.control.state import ControlState
from guildhall.errors import (
    ConflictError,
    GuildhallError,
    IntegrityError,
    RateLimitError,
    UnavailableError,
)
from guildhall.ledger.control.lost_certificates import is_lost_certificate
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.training.leadership import Leadership
from guildhall.orchestrator.connections import WorkerConnections
from guildhall.orchestrator.data_changes import select_data_changes
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.metrics import COMMITTED_STEPS, STEPS_IN_FLIGHT, StageTimer
from guildhall.orchestrator.pacing import Pacer
from guildhall.orchestrator.pipeline import Pipeline, Snapshot
from guildhall.orchestrator.storage import RETRY_DELAY_SECONDS, LedgerWriter
from guildhall.orchestrator.uploads import Uploader
from guildhall.schemas import WarmUp
from guildhall.transport.routes import Router
from guildhall.wire.step_messages import StoreResult, WorkerMessage

TICK_SECONDS = 0.05
# How often the control log is read while no step begins, and how often data changes are appended to it.
CONTROL_INTERVAL_SECONDS = 0.25

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class Components:
    """The parts of an orchestrator that outlive an epoch."""

    leadership: Leadership
    metadata: MetadataStore
    writer: LedgerWriter
    connections: WorkerConnections
    router: Router
    pacer: Pacer
    draw_generator: random.Random


class EpochRunner:
    def __init__(self, epoch: int, committed: Snapshot, components: Components) -> None:
        self._components = components
        self._connections = components.connections
        self._timer = StageTimer()
        self.membership = Membership(
            epoch, committed.state.control, self._connections.pool, components.router
        )
        self._pipeline = Pipeline(
            committed, self.membership, components.pacer, self._end_stage, components.draw_generator
        )
        self._uploader = Uploader(self.membership, self._connections)
        self._get_time = asyncio.get_running_loop().time
        self._may_begin = asyncio.Event()
        self._may_commit = asyncio.Event()
        # By node: the model version at which its data change last exceeded the limits on pending events.
        self._recovery_versions: dict[tuple[str, str], int] = {}

    async def run_steps(self) -> None:
        """Train until steps are aborted and the earlier ones are committed."""
        # Workers reject agents that their control state does not know, so they must start from the latest.
        while not await self._follow_control_log(is_broadcast=False):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        pool = self._connections.pool
        pool.start_epoch(self.membership.epoch, self._get_time())
        self._connections.send_messages(self._pipeline.announce_epoch())
        self._connections.listener = self
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [
                    group.create_task(self._begin_steps()),
                    group.create_task(self._append_data_changes()),
                ]
                await self._commit_steps()
                for task in tasks:
                    task.cancel()
        finally:
            self._connections.listener = None
            STEPS_IN_FLIGHT.set(0)

    @property
    def committed(self) -> Snapshot:
        return self._pipeline.committed

    def get_warm_up(self) -> WarmUp | None:
        return self._pipeline.get_warm_up()

    def get_pause_reason(self, now: float) -> str | None:
        return self.membership.get_pause_reason(now) or self._pipeline.describe_convergence(now)

    def handle_connect(self, name: str) -> None:
        self._connections.send_messages(self.membership.initialize_workers([name]))

    def handle_message(self, name: str, message: WorkerMessage) -> None:
        if isinstance(message, StoreResult):
            self._uploader.handle_result(name, message)
        self._connections.send_messages(self._pipeline.handle_message(name, message, self._get_time()))
        if self._pipeline.abort_reason or not self._pipeline.steps_in_flight:
            self._wake_tasks()

    def handle_disconnect(self, name: str, reason: str) -> None:
        self._pipeline.fail_worker(name, reason, self._get_time())
        self._uploader.handle_disconnect(name)
        self._wake_tasks()

    def _end_stage(self, step: int, stage: str) -> None:
        self._timer.end_stage(step, stage)
        self._wake_tasks()

    def _wake_tasks(self) -> None:
        STEPS_IN_FLIGHT.set(self._pipeline.steps_in_flight)
        for name in self.membership.failed_names:
            self._connections.close_silent_neighbors(name)
        self._may_begin.set()
        self._may_commit.set()

    async def _begin_steps(self) -> None:
        """The only reader of the control log, so that the pipeline receives each event once and in order."""
        read_time = self._get_time()
        while True:
            now = self._get_time()
            self._connections.send_messages(self.membership.update_routes(now))
            for name in self._pipeline.find_stalled_workers(now):
                self._connections.close_connection(name, "its results are overdue")
            # All workers of an epoch need the same custodian process.
            for name in self._connections.pool.list_workers_without_custodian(now):
                self._pipeline.fail_worker(name, "it reaches no custodian, unlike other workers", now)
                self._may_commit.set()
            if self._pipeline.can_begin_step(now):
                await self._begin_step()
                read_time = self._get_time()
            elif now - read_time >= CONTROL_INTERVAL_SECONDS and self._pipeline.can_add_events:
                await self._follow_control_log(is_broadcast=True)
                read_time = self._get_time()
            else:
                await self._wait_for_change(self._components.pacer.get_next_begin_time() - now)

    async def _wait_for_change(self, begin_delay_seconds: float) -> None:
        timeout_seconds = min(begin_delay_seconds, TICK_SECONDS) if begin_delay_seconds > 0 else TICK_SECONDS
        self._may_begin.clear()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._may_begin.wait()

    async def _begin_step(self) -> None:
        membership, step = self.membership, self._pipeline.next_step
        self._timer.start_step(step)
        try:
            revision, events = await self._components.leadership.begin_step(
                membership.epoch, step, membership.control.sequence
            )
        except UnavailableError:
            await asyncio.sleep(RETRY_DELAY_SECONDS)
            return
        self._timer.end_stage(step, "begin")
        sends = self._pipeline.record_begin(revision, events, self._get_time(), time.time())
        self._connections.send_messages(sends)
        self._wake_tasks()

    async def _follow_control_log(self, *, is_broadcast: bool) -> bool:
        """Return whether the log could be read."""
        try:
            events = await self._components.leadership.read_events(self.membership.control.sequence)
        except UnavailableError:
            return False
        sends = self._pipeline.add_events(events)
        if is_broadcast:
            self._connections.send_messages(sends)
        return True

    async def _commit_steps(self) -> None:
        pipeline = self._pipeline
        while not pipeline.is_finished:
            head = pipeline.committed.head
            group = pipeline.get_commit_group()
            if not group:
                self._may_commit.clear()
                await self._may_commit.wait()
                continue
            try:
                committed = await self._components.writer.commit_group(
                    self.membership.epoch, pipeline.committed, group, self._uploader, self._timer
                )
            except (IntegrityError, ConflictError) as error:
                pipeline.abort_steps(head.model_version, f"the steps cannot be stored: {error}")
            else:
                pipeline.record_commit(group, committed)
                self._connections.congestion_detector.end_recovery()
                COMMITTED_STEPS.inc(len(group))
            self._wake_tasks()

    async def _append_data_changes(self) -> None:
        metadata, statuses = self._components.metadata, self._connections.pool.statuses
        while True:
            await asyncio.sleep(CONTROL_INTERVAL_SECONDS)
            certificates = {each for status in statuses.values() for each in status.lost_certificates}
            for certificate in sorted(certificates):
                await self._revoke_replaced_node(*certificate)
            if any(status.data_changes for status in statuses.values()):
                with contextlib.suppress(UnavailableError):
                    control = (await metadata.read_view()).control
                    new_changes = select_data_changes(statuses.values(), control)
                    is_step_due = not control.pause_reason
                    await asyncio.gather(
                        *(self._append_data_change(each, is_step_due) for each in new_changes)
                    )

    async def _revoke_replaced_node(self, member_id: str, node_id: str, serial: str) -> None:
        """Revoke the certificates that a restore has revived, although serial has succeeded them."""

        def require_lost_certificate(control: ControlState) -> None:
            if not is_lost_certificate(control, member_id, node_id, serial):
                raise ConflictError(f"{serial=} does not succeed the certificates of {node_id=}")

        # The worker repeats its report until it receives the event.
        with contextlib.suppress(GuildhallError):
            await self._components.metadata.append_change(
                NodeEnrolled(member_id, node_id, ()), require_lost_certificate
            )
            logger.warning("revoked node_id=%s, because a restore has lost its serial=%s", node_id, serial)

    async def _append_data_change(self, change: NodeDataChanged, is_step_due: bool) -> None:
        """Only a step makes room for further events, and it needs nodes whose data is recorded."""
        node_key, version = (change.member_id, change.node_id), self._pipeline.committed.head.model_version
        metadata = self._components.metadata
        try:
            try:
                await metadata.append_change(change)
            except RateLimitError:
                if not is_step_due or self._recovery_versions.get(node_key) == version:
                    raise
                await metadata.append_change(change, is_recovery=True)
                self._recovery_versions[node_key] = version
        except GuildhallError as error:
            logger.warning("cannot record the data of node_id=%s yet: %s", change.node_id, error)

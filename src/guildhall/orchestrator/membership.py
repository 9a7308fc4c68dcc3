"""Keeps the workers' control state and routes current during one epoch. No I/O."""

from collections.abc import Sequence
from dataclasses import dataclass

from guildhall.accounting.control import ControlState, apply_events
from guildhall.accounting.events import (
    Event,
    MemberAdmitted,
    MemberRemoved,
    NodeDataChanged,
    NodeEnrolled,
    PolicyChanged,
)
from guildhall.learning.planner import compute_quotas
from guildhall.orchestrator.assignment import assign_members
from guildhall.orchestrator.workers import WorkerPool
from guildhall.transport.routes import Readiness, Route, Router
from guildhall.transport.step_messages import OrchestratorMessage, StartEpoch, UpdateControl, UpdateRoutes

_QUOTA_CHANGES = (MemberAdmitted, MemberRemoved, NodeEnrolled, NodeDataChanged, PolicyChanged)


@dataclass(frozen=True)
class Send:
    """The driver must send each worker its messages in the order in which they were returned."""

    worker_names: tuple[str, ...]
    message: OrchestratorMessage


class Membership:
    """control includes every event read so far, whether or not a step has pinned it."""

    def __init__(self, epoch: int, control: ControlState, pool: WorkerPool, router: Router) -> None:
        self.epoch = epoch
        self.control = control
        self.pool = pool
        self.quotas = compute_quotas(control)
        self._router = router
        self._routes: dict[str, Route] = {}
        # The input from which _routes was computed.
        self._readiness: Readiness = {}

    def initialize_workers(self, names: Sequence[str]) -> list[Send]:
        """Return the first messages of this epoch for the connections to names."""
        sends = [Send(tuple(names), StartEpoch(self.epoch, self.control))]
        return [*sends, Send(tuple(names), UpdateRoutes(self._routes))] if self._routes else sends

    def add_events(self, events: tuple[Event, ...]) -> list[Send]:
        if not events:
            return []
        self.control = apply_events(self.control, events)
        if any(isinstance(event.change, _QUOTA_CHANGES) for event in events):
            self.quotas, self._readiness = compute_quotas(self.control), {}
        return [Send(tuple(self.pool.connected_names), UpdateControl(events))]

    def update_routes(self, now: float) -> list[Send]:
        readiness = {} if self.pool.is_discovering(now) else self.pool.get_readiness(now)
        previous_readiness, self._readiness = self._readiness, readiness
        if not readiness or readiness == previous_readiness:
            return []
        previous_routes, self._routes = self._routes, self._router.compute_routes(self.quotas, readiness)
        if self._routes == previous_routes:
            return []
        return [Send(tuple(self.pool.connected_names), UpdateRoutes(self._routes))]

    def assign_shards(self) -> dict[str, list[str]]:
        """Return each worker's members. Call directly after update_routes, and only if can_start_step."""
        return assign_members(self._routes, self._readiness)

    def can_start_step(self, now: float) -> bool:
        return not self.pool.is_discovering(now) and self.get_pause_reason(now) is None

    def get_pause_reason(self, now: float) -> str | None:
        if self.control.is_paused:
            return "the operator has paused training"
        if not self.pool.connected_names:
            return "no worker is reachable"
        if not self.pool.is_discovering(now) and all(
            ready_member_ids.isdisjoint(member_id for member_id, quota in self.quotas.items() if quota)
            for ready_member_ids in self.pool.get_readiness(now).values()
        ):
            return "no member has a connected agent with data"
        return None

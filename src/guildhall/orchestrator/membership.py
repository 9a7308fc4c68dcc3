"""Keeps the workers' control state and routes current during one epoch. No I/O."""

import math
from collections.abc import Mapping, Sequence

from guildhall.accounting.control import ControlState, apply_events
from guildhall.accounting.events import (
    Event,
)
from guildhall.accounting.quotas import QUOTA_CHANGES, allocate_batch
from guildhall.config import Endpoint
from guildhall.formats.wire.step_messages import RelayNode, StartEpoch, UpdateControl, UpdateRoutes
from guildhall.orchestrator.assignment import Shards, assign_members, list_candidates
from guildhall.orchestrator.broadcast import Send, build_relay_trees
from guildhall.orchestrator.workers import WorkerPool
from guildhall.transport.routes import Readiness, Route, Router

REBALANCE_INTERVAL_SECONDS = 0.5


class Membership:
    """control includes every event read so far, whether or not a step has pinned it."""

    def __init__(
        self,
        epoch: int,
        control: ControlState,
        pool: WorkerPool,
        router: Router,
        relay_parents: Mapping[str, Endpoint],
    ) -> None:
        self.epoch = epoch
        self.control = control
        self.pool = pool
        self.allocation = allocate_batch(control)
        # Each worker's members, and their estimated cost. Valid after update_routes if can_start_step.
        self.shards: Shards = {}
        self.shard_costs: dict[str, float] = {}
        self._rebalance_time = -math.inf
        self._relay_parents = relay_parents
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
        if any(isinstance(event.change, QUOTA_CHANGES) for event in events):
            self.allocation = allocate_batch(self.control)
            self._readiness = {}
        return [Send(tuple(self.pool.connected_names), UpdateControl(events))]

    def update_routes(self, now: float) -> list[Send]:
        readiness = {} if self.pool.is_discovering(now) else self.pool.get_readiness(now)
        previous_readiness, self._readiness = self._readiness, readiness
        if not readiness:
            return []
        previous_routes = self._routes
        if readiness != previous_readiness:
            self._routes = self._router.compute_routes(
                self.allocation.quotas, readiness, self.pool.member_regions
            )
            self._rebalance_time = now
        if now >= self._rebalance_time:
            self._assign_shards(now)
        if self._routes is previous_routes or self._routes == previous_routes:
            return []
        return [Send(tuple(self.pool.connected_names), UpdateRoutes(self._routes))]

    def build_trees(self) -> tuple[RelayNode, ...]:
        peer_names = {name: self.pool.statuses[name].peer_names for name in self.shards}
        return build_relay_trees(self._relay_parents, peer_names)

    def can_start_step(self, now: float) -> bool:
        return not self.pool.is_discovering(now) and self.get_pause_reason(now) is None

    def get_pause_reason(self, now: float) -> str | None:
        if reason := self.control.pause_reason:
            return reason
        if not self.pool.connected_names:
            return "no worker is reachable"
        if not self.pool.is_discovering(now) and all(
            ready_member_ids.isdisjoint(
                member_id for member_id, quota in self.allocation.quotas.items() if quota
            )
            for ready_member_ids in self.pool.get_readiness(now).values()
        ):
            return "no member has a connected agent with data"
        return None

    def _assign_shards(self, now: float) -> None:
        costs = self.pool.load_model.estimate_costs(self.control)
        candidates = list_candidates(
            self._routes,
            self._readiness,
            self.pool.list_warming_workers(now),
            self.pool.member_regions,
            self._router.worker_regions,
        )
        self.shards = assign_members(
            candidates, costs, self.pool.load_model.estimate_slowdowns(), self.shards
        )
        self.shard_costs = {name: sum(map(costs.__getitem__, shard)) for name, shard in self.shards.items()}
        self._rebalance_time = now + REBALANCE_INTERVAL_SECONDS

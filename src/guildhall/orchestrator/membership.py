"""The workers of one epoch, with their control state, routes and members. No I/O."""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from guildhall.accounting.control import ControlState, apply_events
from guildhall.accounting.events import Event
from guildhall.accounting.groups import count_masking_samples, describe_minimum_group, get_min_sample_count
from guildhall.accounting.quotas import QUOTA_CHANGES, allocate_batch
from guildhall.accounting.records import Head
from guildhall.formats.wire.step_messages import (
    HostLayout,
    StartEpoch,
    StartTraining,
    UpdateControl,
    UpdateRoutes,
    WorkerStatus,
)
from guildhall.orchestrator.assignment import Shards, assign_members, list_candidates, should_reassign
from guildhall.orchestrator.code_agreement import describe_code_mismatch
from guildhall.orchestrator.layout import group_workers, list_dedicated_coordinators
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.workers import WorkerPool
from guildhall.protection.planning import choose_session_key, list_share_member_ids
from guildhall.transport.routes import Readiness, Route, Router

REBALANCE_INTERVAL_SECONDS = 1.0


class Membership:
    """control includes every event read so far, whether or not a step has pinned it."""

    def __init__(self, epoch: int, control: ControlState, pool: WorkerPool, router: Router) -> None:
        self.epoch = epoch
        self.control = control
        self.pool = pool
        self.allocation = allocate_batch(control)
        # The workers that train in this epoch. Both are empty until start_training, and constant afterward.
        self.hosts: tuple[HostLayout, ...] = ()
        self.worker_names: frozenset[str] = frozenset()
        self.failed_names: set[str] = set()
        # Set if only a new epoch can include a worker that should train.
        self.needs_other_workers = False
        # Each worker's members, and their estimated cost. Valid after update_routes if can_start_step.
        self.shards: Shards = {}
        self.shard_costs: dict[str, float] = {}
        # By member index: whether a worker that may train has a ready node of the member. Valid likewise.
        self.is_ready = np.zeros(0, bool)
        self._rebalance_time = -math.inf
        self._router = router
        self._routes: dict[str, Route] = {}
        # Without the workers that are warming up.
        self._warm_routes: dict[str, Route] = {}
        # The inputs from which the routes were computed.
        self._readiness: Readiness = {}
        self._warm_names: set[str] = set()

    def initialize_workers(self, names: Sequence[str]) -> list[Send]:
        """Return the first messages of this epoch for the connections to names."""
        sends = [Send(tuple(names), StartEpoch(self.epoch, self.control))]
        return [*sends, Send(tuple(names), UpdateRoutes(self._routes))] if self._routes else sends

    def start_training(self, head: Head, head_epoch: int) -> Send:
        """Fix the workers of the epoch as those of shards."""
        self.hosts = self._group_workers(self.shards)
        self.worker_names = frozenset(self.shards)
        self.pool.record_training(self.shards)
        return Send(tuple(self.shards), StartTraining(self.hosts, head, head_epoch))

    def add_events(self, events: tuple[Event, ...]) -> list[Send]:
        if not events:
            return []
        self.control = apply_events(self.control, events)
        if any(isinstance(event.change, QUOTA_CHANGES) for event in events):
            self.allocation = allocate_batch(self.control)
            self._readiness = {}
        return [Send(tuple(self.pool.connected_names), UpdateControl(events))]

    def update_routes(self, now: float) -> list[Send]:
        previous_readiness = self._readiness
        self._readiness = {} if self.pool.is_discovering(now) else self.pool.get_readiness(now)
        if not self._readiness:
            return []
        previous_routes = self._routes
        warm_names = self._list_warm_workers(now)
        if self._readiness != previous_readiness or warm_names != self._warm_names:
            self._warm_names = warm_names
            self._compute_routes()
            ready_ids = frozenset[str]().union(*self._readiness.values())
            self.is_ready = np.array([member_id in ready_ids for member_id in self.control.members], bool)
            self._rebalance_time = now
        if warm_names and now >= self._rebalance_time:
            self._assign_shards(now)
        if self._routes is previous_routes or self._routes == previous_routes:
            return []
        return [Send(tuple(self.pool.connected_names), UpdateRoutes(self._routes))]

    def can_start_step(self, now: float) -> bool:
        has_warm_worker = bool(self._readiness and self._warm_names)
        return has_warm_worker and not self.pool.is_discovering(now) and self.get_pause_reason(now) is None

    def get_pause_reason(self, now: float) -> str | None:
        if reason := self.control.pause_reason:
            return reason
        if not self.pool.connected_names:
            return "no worker is reachable"
        if not self.control.manifest.precise_output and (
            reason := describe_code_mismatch(self.pool.statuses)
        ):
            return reason
        readiness = self.pool.get_readiness(now)
        if self.pool.is_discovering(now) or self.has_consenting_member(readiness):
            return None
        ready_ids = frozenset[str]().union(*readiness.values())
        quotas = [quota for member_id, quota in self.allocation.quotas.items() if member_id in ready_ids]
        if not any(quotas):
            return "no member has a connected agent with data"
        statuses = self.list_statuses()
        if ready_ids <= list_share_member_ids(statuses) and not choose_session_key(statuses):
            return (
                'all connected nodes have disclosure="protected", and the workers reach no common custodian'
            )
        spec = self.control.manifest.model
        if count_masking_samples(spec, quotas, discounts=0) < get_min_sample_count(spec):
            return (
                f"a step has {sum(quotas):,} samples from {len(quotas):,} of the members, "
                f"but hiding their words from each other takes {describe_minimum_group(spec)}, and no node "
                'consents to less with disclosure="members"; see docs/privacy.md'
            )
        return None

    def list_statuses(self) -> list[WorkerStatus]:
        """Return those of the workers that train in this epoch, or of all before training starts."""
        statuses = self.pool.statuses
        return [statuses[name] for name in sorted(self.worker_names or statuses) if name in statuses]

    def has_consenting_member(self, names: Iterable[str]) -> bool:
        """Return whether one of these live workers has a ready node that needs no minimum group."""
        return any(
            self.allocation.quotas.get(member_id) and member_id not in status.protected_member_ids
            for status in map(self.pool.statuses.__getitem__, names)
            for member_id in status.ready_member_ids
        )

    def list_uploaders(self) -> list[str]:
        """Return the workers that still have this epoch's models, the most suitable first.

        Statuses arrive in order of distance. A coordinator has other work, so it follows its host's others.
        """
        hosts = {name: host for host in self.hosts for name in host.worker_names}
        ordered_hosts = dict.fromkeys(hosts[name] for name in self.pool.statuses if name in hosts)
        names = (name for host in ordered_hosts for name in reversed(host.worker_names))
        return [name for name in names if name in self.pool.statuses and name not in self.failed_names]

    def _list_warm_workers(self, now: float) -> set[str]:
        warm_up = self.pool.warm_up
        expected_ids = (
            member_id
            for member_id, quota in self.allocation.quotas.items()
            if quota and self.control.members[member_id].index not in warm_up.absent_member_indexes
        )
        statuses = {name: self.pool.statuses[name] for name in self._readiness}
        members = self.control.members.values()
        warm_up.update_workers(statuses, self._router.workers.keys(), expected_ids, now, members)
        return self._readiness.keys() - warm_up.warming_names

    def _compute_routes(self) -> None:
        """Agents connect to a warming worker in advance, and keep their warm workers until it trains."""
        member_ids = self.allocation.quotas
        regions = self.pool.member_regions
        self._routes = self._warm_routes = self._router.compute_routes(member_ids, self._readiness, regions)
        if 0 < len(self._warm_names) < len(self._readiness):
            readiness = {name: self._readiness[name] for name in self._warm_names}
            self._warm_routes = self._router.compute_routes(member_ids, readiness, regions)
            self._routes = {
                member_id: tuple(dict.fromkeys(route + self._routes[member_id]))
                for member_id, route in self._warm_routes.items()
            }

    def _group_workers(self, names: Iterable[str]) -> tuple[HostLayout, ...]:
        domains = {name: self.pool.statuses[name].sharing_domain for name in names}
        return group_workers(self._router.workers.values(), domains)

    def _assign_shards(self, now: float) -> None:
        self._rebalance_time = now + REBALANCE_INTERVAL_SECONDS
        load_model = self.pool.load_model
        costs = load_model.estimate_costs(self.control)
        slowdowns = load_model.estimate_slowdowns()
        hosts = self.hosts or self._group_workers(self._warm_names)
        candidates = list_candidates(
            self._warm_routes,
            self._readiness,
            list_dedicated_coordinators(hosts) | self.pool.slow_hosts.list_excluded_workers(now),
            self.pool.member_regions,
            self._router.worker_regions,
        )
        shards = assign_members(candidates, costs, slowdowns, self.shards)
        # A warm worker without members is included too, so that giving it some later needs no new epoch.
        names = self._warm_names
        self.needs_other_workers = bool(self.hosts) and not names <= self.worker_names
        if self.needs_other_workers:
            return
        if not self.hosts or should_reassign(shards, self.shards, candidates, costs, slowdowns):
            self.shards = {name: shards.get(name, []) for name in sorted(self.worker_names or names)}
        self.shard_costs = {name: sum(map(costs.__getitem__, shard)) for name, shard in self.shards.items()}

"""The workers of one epoch, with their control state, routes and members. No I/O."""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from guildhall.accounting.absences import UNSCHEDULED_REASONS
from guildhall.accounting.control import ControlState, apply_events
from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.accounting.events import Event
from guildhall.accounting.profiles import DenyAll
from guildhall.accounting.quotas import QUOTA_CHANGES, allocate_batch
from guildhall.accounting.records import Head
from guildhall.formats.wire.step_messages import (
    HostLayout,
    SessionKey,
    StartEpoch,
    StartTraining,
    UpdateControl,
    UpdateRoutes,
    WorkerStatus,
)
from guildhall.orchestrator.assignment import Shards, assign_members, list_candidates, should_reassign
from guildhall.orchestrator.code_agreement import describe_code_mismatch
from guildhall.orchestrator.layout import group_workers, list_dedicated_coordinators
from guildhall.orchestrator.noise_plans import Flags, choose_session_key, find_ready_nodes, plan_noise
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.workers import WorkerPool
from guildhall.transport.routes import Readiness, Route, Router

REBALANCE_INTERVAL_SECONDS = 1.0
# Training pauses once this many consecutive updates of every member that can contribute were invalid.
MAX_INVALID_UPDATE_COUNT = 64
# During a pause on convergence, a member whose visits fail is tried this often, and when a node connects.
RETRY_INTERVAL_SECONDS = 3600.0
# The leader sees without a step when these end.
_UNAVAILABLE_REASONS = (
    Reason.ABSENT,
    Reason.UNRESPONSIVE,
    Reason.NO_DATA,
    Reason.UNCONFIRMED,
    Reason.UNREVIEWED,
    Reason.NO_CUSTODIAN,
    Reason.UNDEFINED_LOSS,
)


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
        # These have one element per member, and follow the statuses and control state at each update_routes.
        self.nodes = find_ready_nodes(control, (), None)
        # The quota of allocation, or 0 if no step visits the member.
        self.visit_quotas = np.zeros(0, np.int64)
        # Whether the member is visited, and has a ready node that plan_noise admits.
        self.can_contribute = np.zeros(0, bool)
        # By member index: when its visit last failed, unless one of its nodes has connected since.
        self._failure_times: dict[int, float] = {}
        self._connected_node_indexes: set[int] = set()
        # Since the nodes or the control state last changed.
        self._invalid_counts = np.zeros(0, np.int64)
        self._node_pause_reason: str | None = None
        self._node_control: ControlState | None = None
        self._node_inputs: tuple[list[WorkerStatus], SessionKey | None] = ([], None)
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
        self.pool.loss_bisection.is_model_undefined = False
        if any(isinstance(event.change, QUOTA_CHANGES) for event in events):
            self.allocation = allocate_batch(self.control)
            self._readiness = {}
        return [Send(tuple(self.pool.connected_names), UpdateControl(events))]

    def update_routes(self, now: float) -> list[Send]:
        self._update_nodes(now)
        previous_readiness = self._readiness
        self._readiness = {} if self.pool.is_discovering(now) else self.pool.get_readiness(now)
        if not self._readiness:
            return []
        previous_routes = self._routes
        warm_names = self._list_warm_workers(now)
        if self._readiness != previous_readiness or warm_names != self._warm_names:
            self._warm_names = warm_names
            self._compute_routes()
            self._rebalance_time = now
        if warm_names and now >= self._rebalance_time:
            self._assign_shards(now)
        if self._routes is previous_routes or self._routes == previous_routes:
            return []
        return [Send(tuple(self.pool.connected_names), UpdateRoutes(self._routes))]

    def can_start_step(self, now: float) -> bool:
        has_warm_worker = bool(self._readiness and self._warm_names)
        return has_warm_worker and not self.pool.is_discovering(now) and not self._get_abort_reason(now)

    def get_pause_reason(self, now: float) -> str | None:
        return self._get_abort_reason(now) or self.describe_invalid_updates()

    def describe_invalid_updates(self) -> str | None:
        """This reason aborts no step, because the next epoch would count from zero."""
        if self.pool.loss_bisection.is_model_undefined:
            return (
                "the validation loss is not finite even without any member's update, so the model has "
                "diverged or the workers are faulty; correct the model and run `guildhall model change "
                "--reset-weights`, replace the validation samples, or restart the workers"
            )
        counts = self._invalid_counts[self.can_contribute]
        if len(counts) and counts.min() >= MAX_INVALID_UPDATE_COUNT:
            return (
                f"the last {MAX_INVALID_UPDATE_COUNT} updates of every member were invalid, so the model has "
                "diverged or all nodes are faulty; correct the policy and run "
                "`guildhall model change --reset-weights` with another model.seed, "
                "or repair and restart the agents"
            )
        return None

    def _get_abort_reason(self, now: float) -> str | None:
        if reason := self.control.pause_reason:
            return reason
        if not self.pool.connected_names:
            return "no worker is reachable"
        if not self.control.manifest.precise_output and (
            reason := describe_code_mismatch(self.pool.statuses)
        ):
            return reason
        self._update_nodes(now)
        return None if self.pool.is_discovering(now) else self._node_pause_reason

    def list_available_members(self, now: float) -> set[int]:
        """Return the indexes of the members that a step would probably not skip."""
        return {
            index
            for index in np.flatnonzero(self.can_contribute).tolist()
            if now - self._failure_times.get(index, -math.inf) >= RETRY_INTERVAL_SECONDS
        }

    def record_entries(self, entries: Entries, now: float) -> None:
        skipped = entries[entries["status"] == Status.SKIPPED]
        has_failed = ~np.isin(skipped["reason"], UNSCHEDULED_REASONS + _UNAVAILABLE_REASONS)
        self._failure_times |= dict.fromkeys(skipped["member_index"][has_failed].tolist(), now)
        indexes, is_invalid = entries["member_index"], entries["reason"] == Reason.INVALID
        self._invalid_counts[indexes[is_invalid]] += 1
        self._invalid_counts[indexes[~is_invalid & (entries["sample_count"] > 0)]] = 0

    def list_statuses(self) -> list[WorkerStatus]:
        """Return those of the workers that train in this epoch, or of all before training starts."""
        statuses = self.pool.statuses
        return [statuses[name] for name in sorted(self.worker_names or statuses) if name in statuses]

    def list_uploaders(self) -> list[str]:
        """Return the workers that still have this epoch's models, the most suitable first.

        Statuses arrive in order of distance. A coordinator has other work, so it follows its host's others.
        """
        hosts = {name: host for host in self.hosts for name in host.worker_names}
        ordered_hosts = dict.fromkeys(hosts[name] for name in self.pool.statuses if name in hosts)
        names = (name for host in ordered_hosts for name in reversed(host.worker_names))
        return [name for name in names if name in self.pool.statuses and name not in self.failed_names]

    def _update_nodes(self, now: float) -> None:
        statuses = [self.pool.statuses[name] for name in self.pool.get_readiness(now)]
        # Before training starts, a worker that is left out needs no custodian.
        inputs = statuses, choose_session_key(self.list_statuses() if self.worker_names else statuses)
        if self.control is self._node_control and inputs == self._node_inputs:
            return
        self._node_control, self._node_inputs = self.control, inputs
        members = self.control.members.values()
        node_indexes = set[int]().union(*(status.node_indexes for status in statuses))
        if new_indexes := node_indexes - self._connected_node_indexes:
            for member in members:
                if any(node.index in new_indexes for node in member.nodes.values()):
                    self._failure_times.pop(member.index, None)
        self._connected_node_indexes = node_indexes
        nodes = self.nodes = find_ready_nodes(self.control, *inputs)
        is_allowed = np.array([not member.withholding_reason for member in members], bool)
        quotas = np.array([self.allocation.quotas.get(member.member_id, 0) for member in members], np.int64)
        is_allowed &= np.array([DenyAll() not in member.profile.rules for member in members], bool)
        self.visit_quotas = quotas * is_allowed
        self.can_contribute = plan_noise(nodes, self.visit_quotas > 0).can_contribute
        self._invalid_counts = np.zeros_like(quotas)
        self._node_pause_reason = self._describe_missing_nodes(quotas > 0)

    def _describe_missing_nodes(self, has_data: Flags) -> str | None:
        nodes = self.nodes
        is_connected = has_data & (nodes.has_plain_node | nodes.has_share_node)
        if not is_connected.any():
            return "no member has a connected agent with data"
        if self.can_contribute.any():
            return None
        is_visited = is_connected & (self.visit_quotas > 0)
        if not is_visited.any():
            return "every connected member has deny_all, or awaits a review or its own confirmation"
        if not nodes.session_key and not nodes.has_plain_node[is_visited].any():
            return (
                'all connected nodes have disclosure="protected", and the workers reach no common custodian'
            )
        return (
            "every node that could train demands more members than a step would have, with min_member_count "
            "in its agent.toml; see docs/privacy.md"
        )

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

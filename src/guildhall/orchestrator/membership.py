"""The workers of one epoch, with their control state, routes and members. No I/O."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np

from guildhall.accounting.control.events import Event
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.accounting.records import Head
from guildhall.accounting.steps.absences import UNSCHEDULED_REASONS
from guildhall.orchestrator.assignment import Shards, assign_members, choose_candidates
from guildhall.orchestrator.code_agreement import describe_code_mismatch
from guildhall.orchestrator.layout import group_workers, list_dedicated_coordinators
from guildhall.orchestrator.noise_plans import (
    Flags,
    StatusReader,
    choose_session_key,
    merge_minimums,
    plan_noise,
)
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.workers import WorkerPool
from guildhall.transport.routes import Route, RouteIndexes, Router, name_routes
from guildhall.wire.step_messages import (
    HostLayout,
    SessionKey,
    StartEpoch,
    StartTraining,
    UpdateControl,
    UpdateDemands,
    UpdateRoutes,
    WorkerStatus,
)

REBALANCE_INTERVAL_SECONDS = 1.0
# Training pauses once this many consecutive updates of every member that can contribute were invalid.
MAX_INVALID_UPDATE_COUNT = 64
# During a pause on convergence, a member whose visits fail is tried this often, and when a node connects.
RETRY_INTERVAL_SECONDS = 3600.0
# It is also tried when it answers pings again, but only this many times in a row, because a node that
# answers only pings returns after every failure.
MAX_RETURN_COUNT = 4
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
        self.table = pool.member_table
        self.table.update_members(control)
        # The workers that train in this epoch. Both are empty until start_training, and constant afterward.
        self.hosts: tuple[HostLayout, ...] = ()
        self.worker_names: frozenset[str] = frozenset()
        self.failed_names: set[str] = set()
        # Set if only a new epoch can include a worker that should train.
        self.needs_other_workers = False
        # Each worker's members, and their estimated cost. Valid after update_routes if can_start_step.
        self.shards: Shards = {}
        self.shard_costs: dict[str, float] = {}
        # By member_id: the workers to which its agents stay connected.
        self.routes: dict[str, Route] = {}
        self._status_reader = StatusReader()
        # These have one element per member, and follow the statuses and control state at each update_routes.
        self.nodes = self._status_reader.find_ready_nodes(control, {}, None)
        # The quota of allocation, or 0 if no step visits the member.
        self.visit_quotas = np.zeros(0, np.int64)
        # Whether the member is visited, and has a ready node that plan_noise admits.
        self.can_contribute = np.zeros(0, bool)
        # By member index: when its visit last failed, unless one of its nodes has connected since.
        self._failure_times: dict[int, float] = {}
        # By member index: how often a return has ended that, since the member last took part.
        self._return_counts = Counter[int]()
        self._connected_node_indexes = frozenset[int]()
        self._reported_node_indexes: list[frozenset[int]] = []
        # Since the nodes or the control state last changed.
        self._invalid_counts = np.zeros(0, np.int64)
        self._node_pause_reason: str | None = None
        self._node_control: ControlState | None = None
        self._node_inputs: tuple[list[tuple[str, WorkerStatus]], SessionKey | None] = ([], None)
        self._rebalance_time = -math.inf
        self._router = router
        # The inputs from which the shards were assigned, and routes.
        self._readiness: dict[str, frozenset[str]] = {}
        self._warm_names: set[str] = set()
        self._allocation = self.table.allocation
        self._route_inputs: tuple[object, ...] = ()
        self._minimums = np.zeros((0, 2), np.uint16)
        self._sent_demands = UpdateDemands(b"")

    def initialize_workers(self, names: Sequence[str]) -> list[Send]:
        """Return the first messages of this epoch for workers that need the whole control state."""
        sends = [Send(tuple(names), StartEpoch(self.epoch, self.control))]
        if self._sent_demands.minimums:
            sends.append(Send(tuple(names), self._sent_demands))
        return [*sends, Send(tuple(names), UpdateRoutes.encode_routes(self.routes))] if self.routes else sends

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
        self.table.update_members(self.control)
        return [Send(tuple(self.pool.connected_names), UpdateControl(events))]

    def update_routes(self, now: float) -> list[Send]:
        self._update_nodes(now)
        return [*self._send_routes(now), *self._send_demands()]

    def _send_demands(self) -> list[Send]:
        demands = UpdateDemands(self._minimums.tobytes())
        if not self._readiness or demands == self._sent_demands:
            return []
        self._sent_demands = demands
        return [Send(tuple(self.pool.connected_names), demands)]

    def _send_routes(self, now: float) -> list[Send]:
        previous_readiness = self._readiness
        self._readiness = {} if self.pool.is_discovering(now) else self.pool.get_readiness(now)
        if not self._readiness:
            return []
        previous_routes, previous_inputs = self.routes, (previous_readiness, self._warm_names)
        self._warm_names = self._list_warm_workers(now)
        is_changed = previous_inputs != (self._readiness, self._warm_names)
        if is_changed or self._allocation is not self.table.allocation or now >= self._rebalance_time:
            self._allocation = self.table.allocation
            names = sorted(self._warm_names or self._readiness)
            routes = self._compute_routes(names)
            self._name_routes(names, routes)
            if self._warm_names:
                self._assign_shards(names, routes, now)
        if self.routes is previous_routes or self.routes == previous_routes:
            return []
        return [Send(tuple(self.pool.connected_names), UpdateRoutes.encode_routes(self.routes))]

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
        if self._return_counts:
            for index in entries["member_index"][entries["status"] != Status.SKIPPED].tolist():
                del self._return_counts[index]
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
        statuses = {name: self.pool.statuses[name] for name in self.pool.get_readiness(now)}
        # Before training starts, a worker that is left out needs no custodian.
        session_key = choose_session_key(self.list_statuses() if self.worker_names else statuses.values())
        inputs = list(statuses.items()), session_key
        if self.control is self._node_control and inputs == self._node_inputs:
            return
        self._node_control, self._node_inputs = self.control, inputs
        if (reported := [status.node_indexes for status in statuses.values()]) != self._reported_node_indexes:
            node_indexes = frozenset[int]().union(*reported)
            new_indexes = [
                each for each in node_indexes - self._connected_node_indexes if each < self.control.node_count
            ]
            for index in self.table.node_member_indexes[new_indexes].tolist():
                self._failure_times.pop(index, None)
            self._reported_node_indexes, self._connected_node_indexes = reported, node_indexes
        self.nodes = self._status_reader.find_ready_nodes(self.control, statuses, session_key)
        self._minimums = merge_minimums(self._minimums, self.nodes)
        self.visit_quotas = self.table.quotas * (self.table.intervals > 0)
        could_contribute = self.can_contribute
        self.can_contribute = plan_noise(self.nodes, self.visit_quotas > 0).can_contribute
        has_returned = self.can_contribute[: len(could_contribute)] & ~could_contribute
        for index in self._failure_times.keys() & np.flatnonzero(has_returned).tolist():
            if self._return_counts[index] < MAX_RETURN_COUNT:
                self._return_counts[index] += 1
                del self._failure_times[index]
        self._invalid_counts = np.zeros_like(self.visit_quotas)
        self._node_pause_reason = self._describe_missing_nodes(self.table.quotas > 0)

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
            for member_id, quota in self.table.allocation.quotas.items()
            if quota and self.control.members[member_id].index not in warm_up.absent_member_indexes
        )
        statuses = {name: self.pool.statuses[name] for name in self._readiness}
        members = self.control.members.values()
        warm_up.update_workers(statuses, self._router.workers.keys(), expected_ids, now, members)
        return self._readiness.keys() - warm_up.warming_names

    def _get_readiness(self, names: Sequence[str]) -> Flags:
        """Return one row per enrolled member, and one column per name."""
        columns = {name: column for column, name in enumerate(self._readiness)}
        return self.nodes.is_ready.take(self._allocation.member_indexes, 0).take(
            [columns[n] for n in names], 1
        )

    def _compute_routes(self, names: Sequence[str]) -> RouteIndexes:
        member_ids, regions = tuple(self._allocation.quotas), self.pool.member_regions
        return self._router.compute_routes(member_ids, names, regions, self._get_readiness(names))

    def _name_routes(self, warm_names: list[str], warm_routes: RouteIndexes) -> None:
        """Agents connect to a warming worker in advance, and keep their warm workers until it trains."""
        names = sorted(self._readiness)
        routes = np.searchsorted(names, warm_names)[warm_routes]
        if names != warm_names:
            routes = np.hstack([routes, self._compute_routes(names)])
        if (inputs := (self._allocation.quotas, names, routes.tobytes())) != self._route_inputs:
            self._route_inputs = inputs
            self.routes = name_routes(self._allocation.quotas, np.array(names, object)[routes])

    def _group_workers(self, names: Iterable[str]) -> tuple[HostLayout, ...]:
        domains = {name: self.pool.statuses[name].sharing_domain for name in names}
        return group_workers(self._router.workers.values(), domains)

    def _assign_shards(self, names: list[str], routes: RouteIndexes, now: float) -> None:
        """A member that is ready nowhere has a worker all the same, because it needs an entry."""
        pool, indexes = self.pool, self._allocation.member_indexes
        if can_rebalance := now >= self._rebalance_time:
            self._rebalance_time = now + REBALANCE_INTERVAL_SECONDS
        self.needs_other_workers = bool(self.hosts) and not self._warm_names <= self.worker_names
        if self.needs_other_workers:
            return
        avoided_names = list_dedicated_coordinators(self.hosts or self._group_workers(names))
        avoided_names |= pool.slow_hosts.list_excluded_workers(now)
        is_in_region = np.zeros(routes.shape, bool)
        if pool.member_regions:
            regions = np.array([pool.member_regions.get(each) for each in self._allocation.quotas], object)
            worker_regions = np.array([self._router.workers[name].region for name in names], object)
            is_in_region = worker_regions[routes] == regions[:, np.newaxis]
        is_ready = np.take_along_axis(self._get_readiness(names), routes, axis=1)
        is_avoided = np.array([name in avoided_names for name in names])[routes]
        candidates = choose_candidates(routes, is_ready, is_in_region, ~is_avoided)
        previous = np.full(len(self.table.members), -1)
        for column, name in enumerate(names):
            previous[self.shards.get(name, [])] = column
        costs = pool.load_model.estimate_costs(self.table, self.control.policy.scoring)[indexes]
        measured = pool.load_model.estimate_slowdowns()
        slowdowns = np.array([measured.get(name, 1.0) for name in names])
        # A new leader would otherwise undo what its predecessor measured, in its first step.
        can_rebalance &= bool(measured)
        assigned = assign_members(
            candidates, costs, slowdowns, previous[indexes], can_rebalance=can_rebalance
        )
        # A warm worker without members is included too, so that giving it some later needs no new epoch.
        self.shards = {name: [] for name in sorted(self.worker_names or names)}
        for column, name in enumerate(names):
            self.shards[name] = indexes[assigned == column].tolist()
        loads = np.bincount(assigned, costs, len(names)).tolist()
        self.shard_costs = dict.fromkeys(self.shards, 0.0) | dict(zip(names, loads, strict=True))

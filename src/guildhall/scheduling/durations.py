"""The leader's estimate of how long visits and steps take. No I/O. See journal/periods.md.

A visit's duration has two parts. The round trip is the time that its messages spend between the two hosts.
It is the same for a visit of any size, so a period spreads it over several steps. The rest grows with size.
"""

from collections import deque
from statistics import median_low
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

# The estimates use this many of a member's latest visits, and of the latest steps.
RECENT_COUNT = 5
# A member's round trip is the least of this many, because a congested link delays several in a row. A member
# of period 1 keeps it until it has this many.
ROUND_TRIP_COUNT = 8
# MIN_VISIT_COUNT visits suffice if the round trip is this multiple of a step and of MIN_DISTANT_SECONDS.
CLEAR_DISTANCE_FACTOR = 4
# A member with a shorter round trip is in every step, however short the steps are.
MIN_DISTANT_SECONDS = 0.06
# Fewer visits, such as the first ones on a new connection, say too little about a member's distance.
MIN_VISIT_COUNT = 3
# A round trip with an upload counts only from this round trip without one on. Between nearby hosts, a large
# reply waits for the worker and not for the link.
MIN_LINK_SECONDS = 0.01
# A node that has answered a ping this quickly in its last NEAR_VISIT_COUNT visits is near the service. If
# its transfers take long, they wait for a stalled or congested host, which no period remedies.
NEAR_PING_SECONDS = 0.004
NEAR_VISIT_COUNT = 16
# So is a node that has completed a visit within MIN_DISTANT_SECONDS, until its round trips since then add up
# to this many steps. Congestion after a fault ends before that, and a much longer route soon reaches it.
NEAR_WAIT_STEP_COUNT = 32
# A member's nodes are slow if its latest visit overran, and MIN_VISIT_COUNT of this many did.
HISTORY_LENGTH = 32
# The same for spikes of the round trip. A route that becomes longer causes MIN_VISIT_COUNT - 1 of them.
MIN_SPIKE_COUNT = 7
# Which visits queue longest varies from step to step, so any visit may take as long as this quantile of all.
QUEUEING_QUANTILE = 0.9
# Apart from its round trip, a visit may take this many typical visits of its size, and the margin.
ALLOWANCE_FACTOR = 3.0
ALLOWANCE_MARGIN_SECONDS = 0.15
# A step waits for the part of a round trip that exceeds this fraction of its own work.
HIDDEN_SHARE = 1 / 4
# These bound the expected duration, and with it the time for which one member can make a step wait.
MAX_ROUND_TRIP_SECONDS = 2.0
MAX_ALLOWANCE_COUNT = 3.0
# A member with slow nodes is visited so rarely that its overruns take this fraction of the time.
MAX_OVERRUN_SHARE = 0.15
# A long transfer postpones its member's next visit if the earlier ones' debt is this fraction of its wait.
MIN_CHARGED_DEBT_FRACTION = 0.5
# A smaller debt postpones nothing, because a new epoch or worker can send the whole model twice in a row.
FREE_DEBT_SECONDS = 10.0
# The silence timeout is this multiple of the typical visit, and of the longest delay of a pong. Such a delay
# is forgotten over about DELAY_MEMORY_STEP_COUNT steps.
SILENCE_FACTOR = 4
DELAY_MEMORY_STEP_COUNT = 4096
# Few visits show no rare delay. After this many, the timeout is still at least half of min_deadline_seconds.
PRIOR_VISIT_COUNT = 2048
# Timeouts alone raise the typical visit at most to this, or to this multiple of the last measured one. A
# leader that has measured none takes the first value for it.
MAX_PRESUMED_VISIT_SECONDS = 10.0
MAX_PRESUMED_SLOWDOWN = 16


class Visits(NamedTuple):
    """A step's visits that completed or timed out. The durations are described in ShardUpdate."""

    member_indexes: Integers
    worker_indexes: Integers
    periods: Integers
    # The samples that the node processes in this step: without excluded ones, and with its own probes.
    quotas: Integers
    visit_seconds: Floats
    round_trip_seconds: Floats
    # 1 for a local visit, and 2 for a split one.
    round_trip_counts: Integers | int = 1
    # Of the nodes that completed the visits. None means that each member has one node.
    node_indexes: Integers | None = None
    # False for a visit that a protected node has vetoed, whose reply is therefore small.
    has_update: NDArray[np.bool_] | bool = True
    has_near_ping: NDArray[np.bool_] | bool = False
    # Whether a transfer was slow enough to report its progress.
    has_transfer: NDArray[np.bool_] | bool = False
    # The longest of all workers.
    pong_delay_seconds: float = 0.0


class NodeRoundTrips:
    """The latest round trips of each node, by node index."""

    def __init__(self) -> None:
        # A farther node is thus known before its visits can count as its member's spikes.
        self._history = np.zeros((0, MIN_SPIKE_COUNT))
        # For how many further visits the node counts as near.
        self._near_counts = np.zeros(0, np.int64)
        # What remains of NEAR_WAIT_STEP_COUNT. NaN before the node's first visit.
        self._wait_budgets = np.zeros(0)

    def find_near_nodes(self, indexes: Integers) -> NDArray[np.bool_]:
        return (self._near_counts[indexes] > 0) | (self._wait_budgets[indexes] > 0)

    def record_round_trips(
        self, indexes: Integers, seconds: Floats, has_near_ping: NDArray[np.bool_]
    ) -> Floats:
        """Return the least round trip of each of these nodes, or 0 while its history is incomplete."""
        if (missing_count := int(indexes.max()) + 1 - len(self._history)) > 0:
            self._history = np.pad(self._history, ((0, missing_count), (0, 0)))
            self._near_counts = np.pad(self._near_counts, (0, missing_count))
            self._wait_budgets = np.pad(self._wait_budgets, (0, missing_count), constant_values=np.nan)
        self._near_counts[indexes] = np.where(has_near_ping, NEAR_VISIT_COUNT, self._near_counts[indexes] - 1)
        return np.asarray(_append_column(self._history, indexes, seconds).min(axis=1))

    def record_waits(
        self, indexes: Integers, step_counts: Floats, is_near: NDArray[np.bool_], sibling_budgets: Floats
    ) -> Floats:
        """Return the budgets. A node's first visit, which often follows a fault, takes sibling_budgets."""
        budgets = self._wait_budgets[indexes]
        budgets = np.where(np.isnan(budgets), sibling_budgets, budgets) - step_counts
        self._wait_budgets[indexes] = budgets = np.where(is_near, NEAR_WAIT_STEP_COUNT, budgets)
        return np.asarray(budgets)


class DurationEstimate:
    """Outlives epochs. Its arrays are indexed by member index, and 0 stands for an unknown value."""

    def __init__(self) -> None:
        # The medians over the latest step's visits. See StartStep.visit_sizes.
        self.typical_visit_seconds = 0.0
        self.typical_visit_size = 0.0
        self.round_trip_seconds = np.zeros(0)
        # Whether round_trip_seconds rests on enough visits to change the member's period.
        self.is_distance_known = np.zeros(0, bool)
        # By how much the visits of a member with slow nodes exceed their allowance.
        self.overrun_seconds = np.zeros(0)
        # Whether the nodes of all its recent visits are near.
        self._is_near = np.zeros(0, bool)
        # That of the node of its latest visit; see NodeRoundTrips.
        self._wait_budgets = np.zeros(0)
        self._visit_times = np.zeros(0)
        # The waits for its long transfers that exceed MAX_OVERRUN_SHARE of the time since, and the part of
        # them for which it is not visited.
        self._transfer_debts = np.zeros(0)
        self._charged_debts = np.zeros(0)
        # Without the round trip, and for a visit of period 1.
        self._work_seconds = np.zeros(0)
        self._typical_work_seconds = 0.0
        # The typical visit of the latest step in which one completed, scaled to typical_visit_size.
        self._measured_seconds = MAX_PRESUMED_VISIT_SECONDS
        self._queued_work_seconds = 0.0
        self._round_trip_history = np.zeros((0, ROUND_TRIP_COUNT))
        # The round trips of the visits that have an update, and whether any visit had none.
        self._has_vetoed = np.zeros(0, bool)
        self._upload_history = np.zeros((0, MIN_VISIT_COUNT))
        self._node_round_trips = NodeRoundTrips()
        # For each visit in _round_trip_history: the index of its node, and the least round trip of that node.
        self._node_history = np.zeros((0, ROUND_TRIP_COUNT))
        self._distance_history = np.zeros((0, ROUND_TRIP_COUNT))
        self._work_history = np.zeros((0, RECENT_COUNT))
        self._overrun_history = np.zeros((0, HISTORY_LENGTH))
        self._spike_history = np.zeros((0, HISTORY_LENGTH))
        self._step_durations: deque[float] = deque(maxlen=RECENT_COUNT)
        self._max_delay_seconds = 0.0
        self._visit_count = 0

    @property
    def step_seconds(self) -> float:
        """How long a step takes that waits for no distant member."""
        return median_low(self._step_durations or [0.0])

    @property
    def silence_seconds(self) -> float:
        """See StartStep, also for silence_fraction."""
        return SILENCE_FACTOR * max(self.typical_visit_seconds, self._max_delay_seconds)

    @property
    def silence_fraction(self) -> float:
        return PRIOR_VISIT_COUNT / (PRIOR_VISIT_COUNT + self._visit_count)

    def add_members(self, member_count: int) -> None:
        """Extend every array to member_count."""
        for name, array in vars(self).items():
            if isinstance(array, np.ndarray) and len(array) < member_count:
                padding = np.zeros((member_count - len(array), *array.shape[1:]), array.dtype)
                setattr(self, name, np.concatenate([array, padding]))

    def estimate_round_trip_seconds(self) -> Floats:
        """Infinity stands for an unknown round trip, which includes one beyond MAX_ROUND_TRIP_SECONDS.

        These are for the timers, which follow a longer route after fewer visits than the periods do.
        """
        steady_seconds = self._round_trip_history[:, -MIN_VISIT_COUNT:].min(axis=1)
        seconds = np.maximum(
            self.round_trip_seconds, steady_seconds * (steady_seconds < MAX_ROUND_TRIP_SECONDS)
        )
        return np.where((seconds > 0) & (seconds < MAX_ROUND_TRIP_SECONDS), seconds, np.inf)

    def estimate_distances(self, periods: Integers) -> Floats:
        """Return the round trips that may change periods, and NaN for a member that keeps its period."""
        clear_seconds = CLEAR_DISTANCE_FACTOR * max(self.step_seconds, MIN_DISTANT_SECONDS)
        needs_few_visits = (periods > 1) | (self.round_trip_seconds > clear_seconds)
        is_known = np.where(needs_few_visits, self.is_distance_known, self._round_trip_history[:, 0] > 0)
        return np.where(is_known & (self.step_seconds > 0), self.round_trip_seconds * ~self._is_near, np.nan)

    def estimate_visit_seconds(self, periods: Integers) -> Floats:
        work_seconds = np.maximum(self._work_seconds * periods, self._queued_work_seconds)
        return np.asarray((self.round_trip_seconds + work_seconds) * (self._work_seconds > 0))

    def find_slow_members(self, now: float) -> NDArray[np.bool_]:
        """Return which members must not be visited yet, because of their overruns."""
        seconds = np.maximum(self.overrun_seconds, self._charged_debts)
        return now < self._visit_times + seconds / MAX_OVERRUN_SHARE

    def record_plan(self, is_visited: NDArray[np.bool_], now: float) -> None:
        self._visit_times[is_visited] = now

    def reset_round_trips(self, member_indexes: Integers) -> None:
        """Keep their periods for several visits, by when step_seconds includes their work again."""
        self._round_trip_history[member_indexes] = 0
        self.is_distance_known[member_indexes] = False

    def record_step(self, visits: Visits, step_seconds: float | None) -> None:
        """step_seconds is the time since the previous step had all of its entries, if that is known."""
        indexes = visits.member_indexes
        self._transfer_debts = (self._transfer_debts - MAX_OVERRUN_SHARE * (step_seconds or 0)).clip(0)
        if not len(indexes):
            return
        is_measured = visits.round_trip_seconds > 0
        remembered_seconds = (1 - 1 / DELAY_MEMORY_STEP_COUNT) * self._max_delay_seconds
        # The first visits load and compile the model.
        is_warm = len(self._step_durations) == RECENT_COUNT
        self._max_delay_seconds = max(remembered_seconds, visits.pong_delay_seconds * is_warm)
        self._visit_count += int(is_measured.sum())
        self._has_vetoed[indexes] |= np.logical_not(visits.has_update)
        has_upload = is_measured & visits.has_update
        _append_column(self._upload_history, indexes[has_upload], visits.round_trip_seconds[has_upload])
        if is_measured.any():
            node_indexes = indexes if visits.node_indexes is None else visits.node_indexes
            seconds, has_near_ping = visits.round_trip_seconds, is_measured & visits.has_near_ping
            self._record_round_trips(
                indexes[is_measured],
                node_indexes[is_measured],
                seconds[is_measured],
                has_near_ping[is_measured],
                has_upload[is_measured],
            )
        round_trips = self.round_trip_seconds[indexes]
        # If a spike of the round trip counted as work, the next steps would wait for the next one.
        delays = (visits.round_trip_seconds - round_trips - ALLOWANCE_MARGIN_SECONDS).clip(0)
        work_seconds = np.maximum(
            visits.visit_seconds - round_trips - delays * visits.round_trip_counts, 1e-6
        )
        self._record_typical_visit(visits, work_seconds, is_measured)
        allowances = self._compute_allowances(visits, work_seconds)
        history = _append_column(
            self._work_history,
            indexes,
            np.minimum(work_seconds, MAX_ALLOWANCE_COUNT * allowances) / visits.periods,
        )
        # Sorting puts the unknown values first, so this is the median of the others.
        ranks = RECENT_COUNT - 1 - np.count_nonzero(history, axis=1) // 2
        self._work_seconds[indexes] = np.sort(history)[np.arange(len(indexes)), ranks]
        transit_seconds = np.where(is_measured, visits.round_trip_seconds, round_trips)
        overruns = visits.visit_seconds - transit_seconds * visits.round_trip_counts - allowances
        # A round trip that is only sometimes long never counts as distance, but delays steps all the same.
        steady_seconds = _find_minima(self._round_trip_history[indexes, -MIN_VISIT_COUNT:])
        steady_seconds = np.maximum(steady_seconds, round_trips)
        spikes = visits.round_trip_seconds - steady_seconds - allowances
        repeated_overruns = _record_excess(self._overrun_history, indexes, overruns, MIN_VISIT_COUNT)
        self.overrun_seconds[indexes] = np.maximum(
            repeated_overruns, _record_excess(self._spike_history, indexes, spikes, MIN_SPIKE_COUNT)
        )
        waits = self._record_long_transfers(visits, allowances, repeated_overruns)
        if step_seconds is not None:
            longest_seconds = float(np.maximum(round_trips + self.overrun_seconds[indexes], waits).max())
            own_seconds = min(step_seconds, (step_seconds - longest_seconds) / (1 - HIDDEN_SHARE))
            self._step_durations.append(max(own_seconds, self.typical_visit_seconds))

    def _record_long_transfers(self, visits: Visits, allowances: Floats, repeated_overruns: Floats) -> Floats:
        """Return the wait for each visit whose transfers or repeated_overruns exceed any distance, or else 0.

        The first such visit costs its member nothing. It may have fetched the whole model, which the next one
        then does not need, unless it is postponed.
        """
        indexes, typical_seconds = visits.member_indexes, self.typical_visit_seconds
        # The whole visit counts, because the wait for a first node precedes a hedge's round trip.
        max_seconds = max(MAX_ROUND_TRIP_SECONDS, (1 + ALLOWANCE_FACTOR) * typical_seconds) + allowances
        # The timers await such overruns too, and one fast visit between them clears overrun_seconds.
        is_stalling = repeated_overruns > MAX_ROUND_TRIP_SECONDS
        is_long = (visits.visit_seconds > max_seconds) & (is_stalling | visits.has_transfer)
        waits = (visits.visit_seconds - typical_seconds).clip(0) * is_long
        previous_debts = self._transfer_debts[indexes]
        self._transfer_debts[indexes] += (1 - MAX_OVERRUN_SHARE) * waits
        debts = previous_debts + waits
        # A visit that was planned before the charge does not end it.
        remaining_debts = np.minimum(self._charged_debts[indexes], debts)
        is_charged = (
            is_long & (previous_debts > waits * MIN_CHARGED_DEBT_FRACTION) & (debts > FREE_DEBT_SECONDS)
        )
        self._charged_debts[indexes] = np.where(is_charged, debts, remaining_debts * ~is_long)
        return np.asarray(waits)

    def _record_typical_visit(
        self, visits: Visits, work_seconds: Floats, is_measured: NDArray[np.bool_]
    ) -> None:
        """A visit without samples says nothing about the others. If all of those time out, timeouts grow."""
        has_samples, sizes = visits.quotas > 0, visits.quotas / visits.periods
        if (is_included := is_measured & has_samples).any():
            self.typical_visit_seconds = _compute_quantile(visits.visit_seconds[is_included])
            self._typical_work_seconds = _compute_quantile(work_seconds[is_included])
            self._queued_work_seconds = _compute_quantile(work_seconds[is_included], QUEUEING_QUANTILE)
            self._measured_seconds = self.typical_visit_seconds
            self.typical_visit_size = _compute_quantile(sizes[is_included])
        elif has_samples.any():
            size = max(self.typical_visit_size, _compute_quantile(sizes[has_samples]))
            growth = size / (self.typical_visit_size or size)
            self.typical_visit_size = size
            self._measured_seconds *= growth
            max_seconds = max(MAX_PRESUMED_VISIT_SECONDS, MAX_PRESUMED_SLOWDOWN * self._measured_seconds)
            seconds = min(_compute_quantile(work_seconds[has_samples]), max_seconds)
            self.typical_visit_seconds = max(growth * self.typical_visit_seconds, seconds)
            self._typical_work_seconds = max(growth * self._typical_work_seconds, seconds)

    def _record_round_trips(
        self,
        indexes: Integers,
        node_indexes: Integers,
        seconds: Floats,
        has_near_ping: NDArray[np.bool_],
        has_upload: NDArray[np.bool_],
    ) -> None:
        """A member whose recent visits used several nodes is as distant as the farthest of them."""
        history = _append_column(self._round_trip_history, indexes, seconds)
        nodes = _append_column(self._node_history, indexes, node_indexes.astype(np.float64))
        distances = self._node_round_trips.record_round_trips(node_indexes, seconds, has_near_ping)
        self._wait_budgets[indexes] = self._node_round_trips.record_waits(
            node_indexes,
            seconds / max(self.step_seconds, MIN_DISTANT_SECONDS),
            seconds < np.where(has_upload, MIN_DISTANT_SECONDS, MIN_LINK_SECONDS),
            self._wait_budgets[indexes],
        )
        is_far = ~self._node_round_trips.find_near_nodes(nodes.astype(np.int64)) & (history > 0)
        self._is_near[indexes] = ~is_far.any(axis=1)
        rows = _append_column(self._distance_history, indexes, distances)
        is_same_node = nodes == nodes[:, -1:]
        self._distance_history[indexes] = rows = np.where(is_same_node, rows[:, -1:], rows)
        seconds = np.maximum(_find_minima(history), rows.max(axis=1) * ~is_same_node.all(axis=1))
        # A step waits for those of a member's visits that its node does not veto.
        uploads = self._upload_history[indexes]
        has_vetoes = (uploads[:, -2] > 0) & (seconds >= MIN_LINK_SECONDS) & self._has_vetoed[indexes]
        seconds = np.maximum(seconds, _find_minima(uploads) * has_vetoes)
        self.round_trip_seconds[indexes] = seconds.clip(max=MAX_ROUND_TRIP_SECONDS)
        self.is_distance_known[indexes] = history[:, -MIN_VISIT_COUNT] > 0

    def _compute_allowances(self, visits: Visits, work_seconds: Floats) -> Floats:
        """A worker that stalls delays all of its visits, which is not the fault of their members."""
        order = np.lexsort((work_seconds, visits.worker_indexes))
        counts = np.bincount(visits.worker_indexes)
        medians = work_seconds[order][np.cumsum(counts) - 1 - counts // 2]
        typical_seconds = np.maximum(
            self._typical_work_seconds, (medians * (counts > 1))[visits.worker_indexes]
        )
        sample_counts = visits.quotas[visits.quotas > 0]
        sizes = np.maximum(1, visits.quotas / _compute_quantile(sample_counts)) if len(sample_counts) else 1
        return np.asarray(ALLOWANCE_FACTOR * typical_seconds * sizes + ALLOWANCE_MARGIN_SECONDS)


def _append_column(history: Floats, indexes: Integers, values: Floats) -> Floats:
    """Shift values into the rows at indexes, and return those rows."""
    history[indexes] = rows = np.column_stack([history[indexes, 1:], values])
    return rows


def _record_excess(history: Floats, indexes: Integers, seconds: Floats, min_count: int) -> Floats:
    """Return the excess that the latest visit, and min_count of those in history, have reached."""
    rows = _append_column(history, indexes, np.maximum(0, seconds))
    return np.asarray(np.minimum(rows[:, -1], np.sort(rows)[:, -min_count]))


def _find_minima(history: Floats) -> Floats:
    """Return the least known value of each row, whose unknown values come first."""
    return np.asarray(np.where(history > 0, history, history[:, -1:]).min(axis=1))


def _compute_quantile(values: Floats | Integers, quantile: float = 0.5) -> float:
    return float(np.sort(values)[int(quantile * (len(values) - 1))])

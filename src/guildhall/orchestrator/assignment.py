"""Which worker of a member's route serves the member in a step. No I/O."""

import functools
from statistics import median
from typing import Any

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries, Status
from guildhall.scheduling.durations import Floats, Integers
from guildhall.scheduling.members import MemberTable
from guildhall.transport.routes import RouteIndexes

# Costs are in units of one visit; see journal/member-assignment.md.
RULE_COST = 0.3
SHARD_COST = 3.0
SCORING_COSTS = {"direct": 3.0, "sampled": 0.5}
# The weight of the latest step in the moving averages.
SMOOTHING = 0.05
# A measured speed counts as within this factor of the median, so a slow worker is still measured.
MAX_SPEED_RATIO = 2.0
IMPROVEMENT_PASS_COUNT = 6
# The first step of a new assignment cannot be planned ahead, and a member's new worker must discover its slow
# nodes again. So members move only if the slowest worker gains this fraction.
MIN_IMPROVEMENT = 0.08

# By worker name: the indexes of its members, in ascending order.
Shards = dict[str, list[int]]


class LoadModel:
    """Moving averages of each member's pass rate and each worker's speed. Outlives epochs."""

    def __init__(self) -> None:
        # By member index.
        self._pass_rates = np.ones(0)
        self._seconds_per_cost: dict[str, float] = {}

    def record_entries(self, entries: Entries) -> None:
        """entries must belong to members that an earlier call of estimate_costs covered."""
        indexes = entries["member_index"]
        self._pass_rates[indexes] += SMOOTHING * (
            (entries["status"] == Status.APPLIED) - self._pass_rates[indexes]
        )

    def record_shard(self, name: str, cost: float, cpu_seconds: float) -> None:
        seconds_per_cost = cpu_seconds / (SHARD_COST + cost)
        average = self._seconds_per_cost.get(name, seconds_per_cost)
        self._seconds_per_cost[name] = average + SMOOTHING * (seconds_per_cost - average)

    def estimate_costs(self, table: MemberTable, scoring: str) -> Floats:
        """Return the expected cost of visiting, filtering and scoring each member; 0 if no step visits it."""
        new_rates = np.ones(max(0, len(table.members) - len(self._pass_rates)))
        self._pass_rates = np.concatenate([self._pass_rates, new_rates])
        rule_costs = RULE_COST * table.rule_counts / table.intervals.clip(1)
        costs = 1 + rule_costs + SCORING_COSTS[scoring] * self._pass_rates[: len(rule_costs)]
        return np.asarray(costs * (table.intervals > 0))

    def estimate_slowdowns(self) -> dict[str, float]:
        """Return each measured worker's time per unit of cost, relative to the median worker's."""
        typical = median(self._seconds_per_cost.values() or [0.0])
        return {
            name: min(max(seconds / typical, 1 / MAX_SPEED_RATIO), MAX_SPEED_RATIO)
            for name, seconds in self._seconds_per_cost.items()
            if typical
        }


def choose_candidates(routes: RouteIndexes, *preferences: NDArray[np.bool_]) -> RouteIndexes:
    """Return routes with the better worker twice, unless both are equally good.

    Each preference has the shape of routes, and takes precedence over the later ones.
    """
    ranks = functools.reduce(lambda ranks, is_preferred: 2 * ranks + is_preferred, preferences, 0 * routes)
    return np.where(ranks < ranks[:, ::-1], routes[:, ::-1], routes)


def assign_members(
    candidates: RouteIndexes, costs: Floats, slowdowns: Floats, previous: Integers, *, can_rebalance: bool
) -> Integers:
    """Return each member's worker index. previous has -1 for a member without a worker."""
    is_displaced = (candidates != previous[:, np.newaxis]).all(axis=1)
    assigned = np.where(is_displaced, candidates[:, 0], previous)
    assigned = _balance_loads(assigned, candidates, costs, slowdowns, is_displaced)
    if not can_rebalance:
        return assigned
    balanced = _balance_loads(assigned, candidates, costs, slowdowns, np.ones_like(is_displaced))
    old_duration, new_duration = (
        (np.bincount(each, costs, len(slowdowns)) * slowdowns).max() for each in (assigned, balanced)
    )
    return balanced if new_duration < (1 - MIN_IMPROVEMENT) * old_duration else assigned


def _balance_loads(
    assigned: Integers,
    candidates: RouteIndexes,
    costs: Floats,
    slowdowns: Floats,
    is_movable: NDArray[np.bool_],
) -> Integers:
    """Coordinate descent on the sum of slowdown * load ** 2, which is least when all take equally long."""

    def is_gain(loads: Any, slowdowns: Any, source: Any, target: Any, cost: Any) -> Any:
        """Takes arrays for all members, or lists and numbers for one."""
        return (loads[target] + cost / 2) * slowdowns[target] < (loads[source] - cost / 2) * slowdowns[source]

    assigned, factors = assigned.copy(), slowdowns.tolist()
    for _ in range(IMPROVEMENT_PASS_COUNT):
        loads, others = np.bincount(assigned, costs, len(slowdowns)), candidates.sum(axis=1) - assigned
        rows = np.flatnonzero(is_movable & is_gain(loads, slowdowns, assigned, others, costs))
        if not len(rows):
            break
        rows, totals = rows[np.argsort(-costs[rows], kind="stable")], loads.tolist()
        columns = (each.tolist() for each in (rows, assigned[rows], others[rows], costs[rows]))
        for row, source, target, cost in zip(*columns, strict=True):
            if is_gain(totals, factors, source, target, cost):
                totals[source] -= cost
                totals[target] += cost
                assigned[row] = target
    return assigned

"""Which worker of a member's route serves the member in a step. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from statistics import median

import numpy as np

from guildhall.accounting.control import ControlState, Member
from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.schedule import compute_profile_interval
from guildhall.transport.routes import Readiness, Route

# Costs are in units of one visit; see journal/member-assignment.md.
RULE_COST = 0.3
SHARD_COST = 3.0
SCORING_COSTS = {"direct": 3.0, "sampled": 0.5}
# The weight of the latest step in the moving averages.
SMOOTHING = 0.05
# A measured speed counts as within this factor of the median, so a slow worker is still measured.
MAX_SPEED_RATIO = 2.0
IMPROVEMENT_PASS_COUNT = 3
# The first step of a new assignment cannot be planned ahead, so the slowest worker must gain this fraction.
MIN_IMPROVEMENT = 0.08

Shards = dict[str, list[str]]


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

    def estimate_costs(self, control: ControlState) -> dict[str, float]:
        """Return the expected cost of visiting, filtering and scoring each member."""
        new_rates = np.ones(max(0, len(control.members) - len(self._pass_rates)))
        self._pass_rates = np.concatenate([self._pass_rates, new_rates])
        scoring_costs = (SCORING_COSTS[control.policy.scoring] * self._pass_rates).tolist()
        return {
            member_id: 1 + _estimate_rule_cost(control, member) + scoring_costs[member.index]
            for member_id, member in control.members.items()
        }

    def estimate_slowdowns(self) -> dict[str, float]:
        """Return each measured worker's time per unit of cost, relative to the median worker's."""
        typical = median(self._seconds_per_cost.values() or [0.0])
        return {
            name: min(max(seconds / typical, 1 / MAX_SPEED_RATIO), MAX_SPEED_RATIO)
            for name, seconds in self._seconds_per_cost.items()
            if typical
        }


def _estimate_rule_cost(control: ControlState, member: Member) -> float:
    rules = member.profile.rules
    return RULE_COST * len(rules) / compute_profile_interval(control, rules)


def list_candidates(
    routes: Mapping[str, Route],
    readiness: Readiness,
    avoided_names: Set[str],
    member_regions: Mapping[str, str] = {},
    worker_regions: Mapping[str, str] = {},
) -> dict[str, Sequence[str]]:
    """Return the workers that may serve each member. One in avoided_names does so only if no other can.

    The same holds for a worker outside the member's region, which takes precedence.
    A member that is ready nowhere has a candidate all the same, because it needs an entry.
    """
    candidates: dict[str, Sequence[str]] = {}
    for member_id, route in routes.items():
        names = [name for name in route if member_id in readiness[name]] or route
        if region := member_regions.get(member_id):
            names = [name for name in names if worker_regions[name] == region] or names
        candidates[member_id] = [name for name in names if name not in avoided_names] or names
    return candidates


def assign_members(
    candidates: Mapping[str, Sequence[str]],
    costs: Mapping[str, float],
    slowdowns: Mapping[str, float],
    previous_shards: Shards,
) -> Shards:
    """Return the nonempty shards in name order, each with its members in the order of candidates.

    Coordinate descent on the sum of slowdown * load ** 2, which is least when all workers take equally long.
    It starts from previous_shards, because a member's new worker must discover its slow nodes again.
    """
    # An unassigned member counts toward each of its candidates in equal parts.
    assigned = dict(candidates)
    for name, shard in previous_shards.items():
        assigned |= {member_id: (name,) for member_id in shard if name in candidates.get(member_id, ())}
    loads: defaultdict[str, float] = defaultdict(float)
    for member_id, names in assigned.items():
        for name in names:
            loads[name] += costs[member_id] / len(names)
    for member_id in IMPROVEMENT_PASS_COUNT * sorted(candidates, key=costs.__getitem__, reverse=True):
        cost = costs[member_id]
        for name in assigned[member_id]:
            loads[name] -= cost / len(assigned[member_id])
        _, chosen = min(
            [((loads[name] + cost / 2) * slowdowns.get(name, 1), name) for name in candidates[member_id]]
        )
        loads[chosen] += cost
        assigned[member_id] = (chosen,)
    shards: Shards = {}
    for member_id, (name,) in assigned.items():
        shards.setdefault(name, []).append(member_id)
    return dict(sorted(shards.items()))


def should_reassign(
    shards: Shards,
    previous_shards: Shards,
    candidates: Mapping[str, Sequence[str]],
    costs: Mapping[str, float],
    slowdowns: Mapping[str, float],
) -> bool:
    """Return whether previous_shards contradict candidates, or take clearly longer than shards."""
    previous_workers = {member_id: name for name, shard in previous_shards.items() for member_id in shard}
    if previous_workers.keys() != candidates.keys() or any(
        name not in candidates[member_id] for member_id, name in previous_workers.items()
    ):
        return True

    def estimate_duration(assignment: Shards) -> float:
        loads = (
            sum(map(costs.__getitem__, shard)) * slowdowns.get(name, 1) for name, shard in assignment.items()
        )
        return max(loads, default=0.0)

    return estimate_duration(shards) < (1 - MIN_IMPROVEMENT) * estimate_duration(previous_shards)

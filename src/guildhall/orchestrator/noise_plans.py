"""Which of the nodes with noise a step can visit, and with which custodian process. No I/O.

Arrays are indexed by member index.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.steps.noise_floor import count_admitted_members
from guildhall.wire.step_messages import SessionKey, WorkerStatus

Flags = NDArray[np.bool_]
_NO_MINIMUM = np.iinfo(np.int64).max


class ReadyNodes(NamedTuple):
    """The kinds of ready node that each member has."""

    # Has one column per worker.
    is_ready: Flags
    has_consenting_node: Flags
    # The lowest min_member_count of its nodes with "protected", and with "operator". 0 if it has none.
    protected_minimums: NDArray[np.int64]
    operator_minimums: NDArray[np.int64]
    session_key: SessionKey | None

    @property
    def has_share_node(self) -> Flags:
        return self.protected_minimums > 0

    @property
    def has_plain_node(self) -> Flags:
        """A plain node sends no shares."""
        return self.has_consenting_node | (self.operator_minimums > 0)


class NoisePlan(NamedTuple):
    """See StartStep for the first three."""

    noisy_member_count: int
    protected_member_count: int
    session_key: SessionKey | None
    can_contribute: Flags


def choose_session_key(statuses: Collection[WorkerStatus]) -> SessionKey | None:
    """Return the first key that every worker reaches. The custodian releases one sum for all of them."""
    keys = next((status.session_keys for status in statuses), ())
    return next((key for key in keys if all(key in status.session_keys for status in statuses)), None)


class StatusReader:
    """Converts each status to arrays once, because only a few of many workers' statuses change at a time."""

    def __init__(self) -> None:
        self._member_count = 0
        self._tables: dict[str, tuple[WorkerStatus, NDArray[np.int64]]] = {}

    def find_ready_nodes(
        self, control: ControlState, statuses: Mapping[str, WorkerStatus], session_key: SessionKey | None
    ) -> ReadyNodes:
        if self._member_count != (member_count := len(control.members)):
            self._member_count, self._tables = member_count, {}
        for name, status in statuses.items():
            if name not in self._tables or self._tables[name][0] is not status:
                self._tables[name] = status, _tabulate_status(control, status)
        tables = [self._tables[name][1] for name in statuses]
        indexes, is_consenting, *minimums = np.concatenate([np.zeros((0, 4), np.int64), *tables]).T
        is_ready = np.zeros((member_count, len(tables)), bool)
        is_ready[indexes, np.repeat(np.arange(len(tables)), [len(table) for table in tables])] = True
        lowest = np.full((2, member_count), _NO_MINIMUM)
        for row, values in zip(lowest, minimums, strict=True):
            np.minimum.at(row, indexes, values)
        lowest[lowest == _NO_MINIMUM] = 0
        has_consenting_node = np.bincount(indexes, is_consenting, member_count) > 0
        return ReadyNodes(is_ready, has_consenting_node, lowest[0], lowest[1], session_key)


def _tabulate_status(control: ControlState, status: WorkerStatus) -> NDArray[np.int64]:
    rows = [
        (
            control.members[member_id].index,
            member_id not in status.noisy_member_ids,
            min(status.protected_minimums.get(member_id, _NO_MINIMUM), _NO_MINIMUM),
            min(status.operator_minimums.get(member_id, _NO_MINIMUM), _NO_MINIMUM),
        )
        for member_id in status.ready_member_ids
        if member_id in control.members
    ]
    return np.array(rows, np.int64).reshape(-1, 4)


def merge_minimums(minimums: NDArray[np.uint16], nodes: ReadyNodes) -> NDArray[np.uint16]:
    """Return the rows of UpdateDemands. A member without a ready node keeps its row of minimums."""
    merged = np.ones((len(nodes.is_ready), 2), "<u2")
    merged[: len(minimums)] = minimums
    is_ready = nodes.is_ready.any(axis=1)
    merged[is_ready] = np.column_stack([nodes.protected_minimums, nodes.operator_minimums])[is_ready]
    return merged


def plan_noise(nodes: ReadyNodes, is_visited: Flags) -> NoisePlan:
    """A node with the min_member_count of 1 depends on no other member."""
    sends_shares = is_visited & nodes.has_share_node & (nodes.session_key is not None)
    protected_count = count_admitted_members(nodes.protected_minimums[sends_shares].tolist())
    sends_shares &= nodes.protected_minimums <= protected_count
    is_noisy = is_visited & (nodes.operator_minimums > 0) & ~sends_shares
    noisy_count = count_admitted_members(nodes.operator_minimums[is_noisy].tolist(), protected_count)
    is_noisy &= nodes.operator_minimums <= noisy_count
    return NoisePlan(
        noisy_count,
        protected_count,
        nodes.session_key if protected_count else None,
        sends_shares | is_noisy | (is_visited & nodes.has_consenting_node),
    )

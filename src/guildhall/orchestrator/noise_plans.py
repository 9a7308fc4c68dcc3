"""Which of the nodes with noise a step can visit, and with which custodian process. No I/O.

Arrays are indexed by member index.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import ControlState
from guildhall.accounting.noise_floor import count_admitted_members
from guildhall.formats.wire.step_messages import SessionKey, WorkerStatus

Flags = NDArray[np.bool_]


class ReadyNodes(NamedTuple):
    """The kinds of ready node that each member has."""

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


def find_ready_nodes(
    control: ControlState, statuses: Collection[WorkerStatus], session_key: SessionKey | None
) -> ReadyNodes:
    def find_lowest(minimums: Iterable[Mapping[str, int]]) -> NDArray[np.int64]:
        # The last item of a member_id remains.
        lowest = dict(sorted((item for each in minimums for item in each.items()), reverse=True))
        return np.array([lowest.get(member_id, 0) for member_id in control.members], np.int64)

    consenting_ids = set[str]().union(*(each.ready_member_ids - each.noisy_member_ids for each in statuses))
    return ReadyNodes(
        np.array([member_id in consenting_ids for member_id in control.members], bool),
        find_lowest(each.protected_minimums for each in statuses),
        find_lowest(each.operator_minimums for each in statuses),
        session_key,
    )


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

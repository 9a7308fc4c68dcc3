"""Which nodes can form a step's minimum group, and with which custodian process. No I/O.

The plan, the periods, the profile offsets and the pause reason all follow from plan_shares.
Arrays are indexed by member index.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import ControlState
from guildhall.accounting.entries import Reason
from guildhall.accounting.groups import count_masking_samples, get_min_sample_count
from guildhall.accounting.manifest import ModelSpec
from guildhall.formats.wire.step_messages import SessionKey, WorkerStatus

Flags = NDArray[np.bool_]


class ReadyNodes(NamedTuple):
    """The kinds of ready node that each member has."""

    has_share_node: Flags
    # A plain node sends no shares. A consenting one is a plain node that needs no minimum group.
    has_plain_node: Flags
    has_consenting_node: Flags
    session_key: SessionKey | None

    @property
    def needs_group(self) -> Flags:
        return self.has_share_node | (self.has_plain_node & ~self.has_consenting_node)


class SharePlan(NamedTuple):
    """See the fields session_key, share_reason and prefers_shares of StartStep."""

    session_key: SessionKey | None
    reason: Reason
    prefers_shares: bool
    # Whether the members that are certain to use a node with noise reach the minimum group.
    is_minimum_expected: bool
    can_contribute: Flags


def choose_session_key(statuses: Collection[WorkerStatus]) -> SessionKey | None:
    """Return the first key that every worker reaches. The custodian releases one sum for all of them."""
    keys = next((status.session_keys for status in statuses), ())
    return next((key for key in keys if all(key in status.session_keys for status in statuses)), None)


def find_ready_nodes(
    control: ControlState, statuses: Collection[WorkerStatus], session_key: SessionKey | None
) -> ReadyNodes:
    def create_flags(id_sets: Iterable[frozenset[str]]) -> Flags:
        member_ids = frozenset[str]().union(*id_sets)
        return np.array([member_id in member_ids for member_id in control.members], bool)

    return ReadyNodes(
        create_flags(each.share_member_ids for each in statuses),
        create_flags(
            each.ready_member_ids - each.share_member_ids | each.mixed_member_ids for each in statuses
        ),
        create_flags(each.ready_member_ids - each.protected_member_ids for each in statuses),
        session_key,
    )


def plan_shares(
    spec: ModelSpec, nodes: ReadyNodes, visit_quotas: NDArray[np.int64], discounts: NDArray[np.int64]
) -> SharePlan:
    """visit_quotas is 0 for a member that is not visited."""

    def reaches_minimum(is_included: Flags) -> bool:
        masking_count = count_masking_samples(spec, visit_quotas[is_included], discounts[is_included])
        return masking_count >= get_min_sample_count(spec)

    # The operator sees the plain nodes' updates, so the shares must reach the minimum by themselves.
    if nodes.session_key and reaches_minimum(nodes.has_share_node):
        prefers_shares = not reaches_minimum(nodes.has_share_node & ~nodes.has_plain_node)
        has_node = nodes.has_share_node | nodes.has_plain_node
        return SharePlan(nodes.session_key, Reason.NONE, prefers_shares, True, has_node & (visit_quotas > 0))
    reason = Reason.SMALL_GROUP if nodes.session_key else Reason.NO_CUSTODIAN
    is_minimum_expected = reaches_minimum(nodes.has_plain_node & ~nodes.has_consenting_node)
    has_node = nodes.has_plain_node if is_minimum_expected else nodes.has_consenting_node
    return SharePlan(None, reason, False, is_minimum_expected, has_node & (visit_quotas > 0))

"""What planning needs of each member's control state, as arrays by member index.

Most steps of a large cooperative pin a new control state, so only the changed members are read again.
"""

import numpy as np

from guildhall.accounting.control.quotas import allocate_batch, compute_relative_lengths
from guildhall.accounting.control.state import ControlState, Member, list_changed_members
from guildhall.accounting.entries import Reason
from guildhall.accounting.profiles import get_probe_names
from guildhall.accounting.steps.schedule import (
    compute_profile_interval,
    count_probe_samples,
    find_reason_without_visit,
)


class MemberTable:
    """Outlives epochs. Call update_members before reading it."""

    def __init__(self) -> None:
        self.members: list[Member] = []
        self.skill_names: list[set[str]] = []
        # The member is visited in one of this many due steps. 0 if no step visits it.
        self.intervals = np.zeros(0, np.int64)
        self.rule_counts = np.zeros(0, np.int64)
        self.probe_counts = np.zeros(0, np.int64)
        # By node index.
        self.node_member_indexes = np.zeros(0, np.int64)
        self.node_sample_counts = np.zeros(0, np.int64)
        self._control: ControlState | None = None

    def update_members(self, control: ControlState) -> None:
        previous, self._control = self._control, control
        if previous is control:
            return
        if previous and _list_settings(previous) != _list_settings(control):
            previous = None
        changed_members = list_changed_members(previous, control)
        if not (previous and len(self.members) == len(control.members)) or any(
            _list_sizes(member) != _list_sizes(self.members[member.index]) for member in changed_members
        ):
            self._resize_arrays(control)
            self.allocation = allocate_batch(control)
            self.relative_lengths = compute_relative_lengths(control)
            # Those of allocation. 0 for a departed member.
            self.quotas = np.zeros_like(self.intervals)
            self.quotas[self.allocation.member_indexes] = list(self.allocation.quotas.values())
        self.members = list(control.members.values())
        for member in changed_members:
            index, rules = member.index, control.resolve_rules(member)
            is_visited = find_reason_without_visit(control, member, 0) in (Reason.NONE, Reason.PROFILE_COST)
            self.intervals[index] = is_visited * compute_profile_interval(control, rules)
            self.rule_counts[index] = len(rules)
            self.probe_counts[index] = count_probe_samples(control, rules)
            self.skill_names[index] = get_probe_names(rules) if member.is_enrolled else set()
            for node in member.nodes.values():
                self.node_member_indexes[node.index] = index
                self.node_sample_counts[node.index] = node.sample_count

    def _resize_arrays(self, control: ControlState) -> None:
        for name, array in vars(self).items():
            if isinstance(array, np.ndarray):
                length = control.node_count if name.startswith("node_") else len(control.members)
                setattr(self, name, np.resize(array, length))
        self.skill_names = (self.skill_names + [set()] * len(control.members))[: len(control.members)]


def _list_settings(control: ControlState) -> tuple[object, ...]:
    return control.manifest, control.policy, control.pay_rules, control.latest_pay_rules, control.skills


def _list_sizes(member: Member) -> tuple[object, ...]:
    return member.is_enrolled, member.nodes, member.max_sample_count

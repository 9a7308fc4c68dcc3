"""What the verification of entries needs of each member, as arrays by member index."""

import numpy as np

from guildhall.accounting.control.state import ControlState, list_changed_members
from guildhall.accounting.entries import Reason
from guildhall.accounting.steps.schedule import compute_profile_interval, find_reason_without_visit

_ROW_DTYPE = np.dtype(
    [
        ("is_enrolled", bool),
        ("profile_version", np.int64),
        ("has_rules", bool),
        # The member has data, and nothing but its period can keep a step from visiting it.
        ("is_always_due", bool),
    ]
)


class PinnedMembers:
    """Consecutive steps pin mostly the same members, so update_members reads only the changed ones."""

    def __init__(self) -> None:
        self.rows = np.zeros(0, _ROW_DTYPE)
        # By node index, with a last element of -1 for the indexes beyond them.
        self.node_member_indexes = np.full(1, -1)
        # By member index.
        self.projection_keys: dict[int, bytes] = {}
        self._control: ControlState | None = None

    def update_members(self, control: ControlState) -> None:
        """control may belong to another branch of the chain than the previous one."""
        previous, self._control = self._control, control
        if not previous or _list_settings(previous) != _list_settings(control):
            previous = None
            self.rows = np.zeros(len(control.members), _ROW_DTYPE)
            self.node_member_indexes = np.full(control.node_count + 1, -1)
        for member in list_changed_members(previous, control):
            rules = control.resolve_rules(member)
            is_always_due = (
                compute_profile_interval(control, rules) == 1
                and find_reason_without_visit(control, member, step=0) == Reason.NONE
            )
            self.rows[member.index] = member.is_enrolled, member.profile.version, bool(rules), is_always_due
            self.projection_keys[member.index] = control.compute_projection_key(member)
            self.node_member_indexes[[node.index for node in member.nodes.values()]] = member.index


def _list_settings(control: ControlState) -> tuple[object, ...]:
    return len(control.members), control.node_count, control.policy, control.skills

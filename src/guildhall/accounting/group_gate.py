"""Decides in which steps the nodes that need the minimum group are visited. No I/O.

Privacy does not depend on this choice, because the hosts withhold a step that turns out too small. But that
discards the other members' updates too, so this keeps such steps rare. See accounting.groups.
"""

from guildhall.accounting.entries import Entries, Reason
from guildhall.accounting.groups import GroupCounts

# Vetoes and timeouts cannot be predicted. Each consecutive withheld step doubles the number of steps that
# then omit the protected nodes, up to this.
MAX_BACKOFF_STEP_COUNT = 64


class GroupGate:
    def __init__(self) -> None:
        # Of the latest step whose entries are known.
        self.skipped_member_count = 0
        self._backoff_step_count = 0
        self._remaining_step_count = 0

    def admit_protected_nodes(self, *, is_minimum_expected: bool, has_consenting_member: bool) -> bool:
        """Call this once per plan. Without a consenting member, a backoff would benefit nobody."""
        if self._remaining_step_count and has_consenting_member:
            self._remaining_step_count -= 1
            return False
        return is_minimum_expected

    def record_step(self, entries: Entries, counts: GroupCounts, *, is_withheld: bool) -> None:
        self.skipped_member_count = int((entries["reason"] == Reason.SMALL_GROUP).sum())
        if is_withheld:
            self._backoff_step_count = min(2 * self._backoff_step_count or 1, MAX_BACKOFF_STEP_COUNT)
            self._remaining_step_count = self._backoff_step_count
        elif counts.protected_update_count:
            self._backoff_step_count = 0

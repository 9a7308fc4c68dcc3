"""Limits how much of a member's quota its usable nodes supply while its other nodes are unusable. No I/O."""

import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from guildhall.accounting.control import ControlState, Member, Node
from guildhall.accounting.quotas import MAX_RELATIVE_SAMPLING_RATE, allocate_batch, count_distinct_samples
from guildhall.learning.planner import get_row_set_digest, list_nodes_with_data

# This share of the usable rows is not limited, so that a short outage costs no visit.
BURST_SHARE = 0.25


@dataclass(slots=True)
class _Usage:
    """A leaky bucket of samples, which is drained only when it is full."""

    excess_count: float = 0.0
    # Since the bucket was last drained, including the visits that were refused.
    requested_count: int = 0


class FallbackLimiter:
    """A quota counts every enrolled node, so one small node could otherwise earn it all by repeating rows."""

    def __init__(self) -> None:
        self._usages: dict[str, _Usage] = {}
        self._control_sequence = -1
        self._quotas: dict[str, int] = {}
        # In samples per row and step.
        self._median_rate = 0.0

    def admit_visit(
        self, control: ControlState, member: Member, sample_count: int, usable_nodes: Sequence[Node]
    ) -> bool:
        """Call this at most once per visit that may not use all of the member's nodes."""
        usable_count = _count_distinct_rows(usable_nodes)
        total_count = min(member.sample_count, _count_distinct_rows(list_nodes_with_data(member)))
        if usable_count >= total_count:
            return True
        usage = self._usages.setdefault(member.member_id, _Usage())
        usage.requested_count += sample_count
        if usage.excess_count > BURST_SHARE * usable_count:
            self._read_quotas(control)
            max_quota = MAX_RELATIVE_SAMPLING_RATE * self._median_rate * usable_count
            share = max(usable_count / total_count, max_quota / self._quotas[member.member_id])
            allowed_count = usage.excess_count if share >= 1 else share * usage.requested_count
            usage.excess_count = max(0.0, usage.excess_count - allowed_count)
            usage.requested_count = 0
        if usage.excess_count > BURST_SHARE * usable_count:
            return False
        usage.excess_count += sample_count
        return True

    def _read_quotas(self, control: ControlState) -> None:
        if control.sequence != self._control_sequence:
            self._control_sequence = control.sequence
            self._quotas = allocate_batch(control).quotas
            sizes = count_distinct_samples(control.list_enrolled_members())
            pairs = zip(self._quotas.values(), sizes, strict=True)
            self._median_rate = statistics.median_high(quota / size for quota, size in pairs if size)


def _count_distinct_rows(nodes: Iterable[Node]) -> int:
    return sum({get_row_set_digest(node): node.sample_count for node in nodes}.values())

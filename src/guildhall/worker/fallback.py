"""Limits how much of a member's quota some of its nodes supply in place of the others. No I/O."""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence

from guildhall.accounting.control.quotas import MAX_RELATIVE_SAMPLING_RATE, count_distinct_samples
from guildhall.accounting.control.state import ControlState, Member, Node
from guildhall.learning.planner import get_row_set_digest, list_nodes_with_data
from guildhall.scheduling.members import MemberTable

# This share of the usable rows is not limited, so that a short outage costs no visit.
BURST_SHARE = 0.25


class FallbackLimiter:
    """A quota counts every enrolled node, so one small node could otherwise earn it all by repeating rows.

    Each node has a leaky bucket, which outlives epochs. A visit's candidates are the nodes among which it
    chooses in proportion to their sizes.
    """

    def __init__(self) -> None:
        # The positive levels by member_id and node index, in passes over the node's rows.
        self._levels: dict[str, dict[int, float]] = {}
        # By member_id: the samples that its visits have requested since its buckets were last drained.
        self._requested_counts = Counter[str]()
        self._table = MemberTable()
        self._quotas: dict[str, int] = {}
        # In samples per row and step.
        self._median_rate = 0.0

    def drain_buckets(self, control: ControlState, member: Member, quota: int) -> None:
        """Call this at the start of every visit, with the number of samples that it requests."""
        if not (levels := self._levels.get(member.member_id)):
            return
        self._requested_counts[member.member_id] += quota
        row_count = _count_quota_rows(member)
        # _read_quotas is slow, so it waits until a bucket is full. The member's own rate may empty all first.
        if (max_level := max(levels.values())) <= BURST_SHARE:
            if max_level <= self._requested_counts[member.member_id] / row_count:
                del self._levels[member.member_id], self._requested_counts[member.member_id]
            return
        self._read_quotas(control)
        max_rate = MAX_RELATIVE_SAMPLING_RATE * self._median_rate / self._quotas[member.member_id]
        pass_count = self._requested_counts.pop(member.member_id) * max(max_rate, 1 / row_count)
        self._levels[member.member_id] = {
            index: level - pass_count for index, level in levels.items() if level > pass_count
        }

    def has_capacity(self, member: Member, candidates: Sequence[Node]) -> bool:
        if not (levels := self._levels.get(member.member_id)) or _covers_quota(member, candidates):
            return True
        return sum((levels.get(node.index, 0) - BURST_SHARE) * node.sample_count for node in candidates) <= 0

    def record_visit(self, member: Member, candidates: Sequence[Node], sample_count: int) -> None:
        if _covers_quota(member, candidates):
            return
        levels, digests = (
            self._levels.setdefault(member.member_id, {}),
            set(map(get_row_set_digest, candidates)),
        )
        pass_count = sample_count / _count_distinct_rows(candidates)
        for node in member.nodes.values():
            if get_row_set_digest(node) in digests:
                levels[node.index] = levels.get(node.index, 0) + pass_count

    def _read_quotas(self, control: ControlState) -> None:
        self._table.update_members(control)
        if self._quotas is not self._table.allocation.quotas:
            self._quotas = self._table.allocation.quotas
            sizes = count_distinct_samples(control.list_enrolled_members())
            pairs = zip(self._quotas.values(), sizes, strict=True)
            self._median_rate = statistics.median_high(quota / size for quota, size in pairs if size)


def _covers_quota(member: Member, nodes: Sequence[Node]) -> bool:
    return len(nodes) == len(member.nodes) or _count_distinct_rows(nodes) >= _count_quota_rows(member)


def _count_quota_rows(member: Member) -> int:
    return min(member.sample_count, _count_distinct_rows(list_nodes_with_data(member)))


def _count_distinct_rows(nodes: Iterable[Node]) -> int:
    return sum({get_row_set_digest(node): node.sample_count for node in nodes}.values())

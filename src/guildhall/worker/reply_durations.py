"""How long each member's nodes have needed for their replies, including those that were late. No I/O.

The leader measures only visits that complete, so it cannot raise a timeout that a node always misses.
"""

from typing import NamedTuple

from guildhall.scheduling.deadlines import ReplyDuration
from guildhall.wire.agent_messages import VisitKey

# Each reply multiplies the earlier durations by this. Visits differ in their bytes and in their lost packets.
DECAY_FACTOR = 0.75


class LateRequest(NamedTuple):
    """A request that was unanswered when its visit closed, although its node had not been silent."""

    key: VisitKey
    request_time: float


class ReplyDurations:
    """By member_id, because a member's nodes usually share its link, and a restart changes neither."""

    def __init__(self) -> None:
        self._durations: dict[str, ReplyDuration] = {}

    def get_duration(self, member_id: str) -> ReplyDuration:
        return self._durations.get(member_id, ReplyDuration())

    def record_duration(self, member_id: str, duration: ReplyDuration) -> None:
        previous = self.get_duration(member_id)
        self._durations[member_id] = ReplyDuration(
            max(duration.busy_seconds, DECAY_FACTOR * previous.busy_seconds),
            max(duration.transfer_seconds, DECAY_FACTOR * previous.transfer_seconds),
        )

"""When a standby takes over and when a leader yields. No I/O.

These decisions affect only liveness: the epoch comparison in every etcd transaction provides safety.
"""

import logging
from collections.abc import Iterable

from guildhall.ledger.training.leadership import Leader, LeaderStatus
from guildhall.transport.slow_peers import Hold, SlowPeerDetector

# An orchestrator that has yielded or reaches no worker waits this many failure timeouts before it takes
# over, so that a better connected one is first.
IMPAIRED_TIMEOUT_FACTOR = 3
# For a leader that has not committed since a failure. Two orchestrators would otherwise depose each other for
# as long as starting an epoch stalls them. Below IMPAIRED_TIMEOUT_FACTOR, so that a standby is still first.
RECOVERING_TIMEOUT_FACTOR = 2.5
# A leader that most workers have lost is replaced once its heartbeat is this many failure timeouts old. Their
# own timeouts do not wait for an etcd election, and end at once if the leader's process has exited.
LOST_TIMEOUT_FACTOR = 0.5
# An etcd election delays heartbeats as it does reads. After it, the leader has up to this many failure
# timeouts to find a responsive etcd member.
GRACE_TIMEOUT_FACTOR = 0.5
# Heartbeats are normally more frequent than this, so a standby then prepares to take over.
LIKELY_TIMEOUT_FACTOR = 0.4
# A standby replaces a leader that has been cut off from the agents for this many failure timeouts.
CUT_OFF_TIMEOUT_FACTOR = 5
MAX_CUT_OFF_BACKOFF_FACTOR = 64

logger = logging.getLogger(__name__)


class Election:
    """All times are seconds on this process's monotonic clock; no two clocks are ever compared."""

    def __init__(self, name: str, failure_timeout_seconds: float) -> None:
        self._name = name
        self._failure_timeout_seconds = failure_timeout_seconds
        self._observed: Leader | None = None
        self._first_observation_time = 0.0
        self._response_time = 0.0
        # The longest time between two responses that returned _observed.
        self._longest_gap_seconds = 0.0
        self._grace_deadline = 0.0
        self._yielded_epoch: int | None = None

    def observe_leader(
        self,
        leader: Leader,
        request_time: float,
        response_time: float,
        *,
        has_workers: bool,
        is_lost: bool = False,
    ) -> bool:
        """Return whether to acquire the next epoch, given a read of leader between the two times.

        is_lost says whether most workers have lost their connection to leader.
        """
        if leader != self._observed:
            self._observed, self._first_observation_time = leader, response_time
            self._response_time, self._longest_gap_seconds = response_time, 0.0
        self._record_response(response_time)
        is_impaired = not has_workers or leader.epoch == self._yielded_epoch
        if leader.name is None or (leader.name == self._name and not is_impaired):
            return True
        factor: float = RECOVERING_TIMEOUT_FACTOR if leader.status.is_recovering else 1
        factor = IMPAIRED_TIMEOUT_FACTOR if is_impaired else LOST_TIMEOUT_FACTOR if is_lost else factor
        timeout_seconds = factor * self._failure_timeout_seconds
        return request_time >= max(self._first_observation_time + timeout_seconds, self._grace_deadline)

    def is_takeover_likely(self, now: float) -> bool:
        return now - self._first_observation_time >= self._failure_timeout_seconds * LIKELY_TIMEOUT_FACTOR

    def record_yield(self, epoch: int) -> None:
        self._yielded_epoch = epoch

    def _record_response(self, now: float) -> None:
        """Only a gap of twice the longest earlier one counts, so a slow etcd cannot prevent a takeover."""
        gap_seconds, self._response_time = now - self._response_time, now
        if gap_seconds > 2 * self._longest_gap_seconds:
            self._longest_gap_seconds = gap_seconds
            self._grace_deadline = now + min(
                gap_seconds, GRACE_TIMEOUT_FACTOR * self._failure_timeout_seconds
            )


class CutOffDetector:
    """Detects a live leader that lacks half of the members, and a worker that this standby reaches.

    Only the leader receives the workers' statuses, so a takeover is the test of whether that worker has the
    agents. If it gains none, the next takeover waits twice as long.
    """

    def __init__(self, failure_timeout_seconds: float) -> None:
        self._timeout_seconds = CUT_OFF_TIMEOUT_FACTOR * failure_timeout_seconds
        # Since this process last took over for this reason.
        self._max_member_count = 0
        self._backoff_factor = 1
        self._start_time: float | None = None

    def record_own_status(self, status: LeaderStatus) -> None:
        self._start_time = None
        self._record_member_count(status.ready_member_count)

    def observe_status(self, status: LeaderStatus, connected_names: Iterable[str], now: float) -> bool:
        """Return whether to acquire the next epoch. connected_names are this standby's workers."""
        self._record_member_count(status.ready_member_count)
        missing_names = sorted(set(connected_names).difference(status.live_workers))
        has_most_members = 2 * status.ready_member_count > self._max_member_count
        # An orchestrator without workers yields by itself, and a model change must keep its epoch.
        if has_most_members or not missing_names or not status.live_workers:
            self._start_time = None
            return False
        if self._start_time is None:
            self._start_time = now
        if now - self._start_time < self._backoff_factor * self._timeout_seconds:
            return False
        logger.warning(
            "taking over: the leader has ready_member_count=%d and lacks workers=%s",
            status.ready_member_count,
            missing_names,
        )
        self._start_time, self._max_member_count = None, 0
        self._backoff_factor = min(2 * self._backoff_factor, MAX_CUT_OFF_BACKOFF_FACTOR)
        return True

    def _record_member_count(self, member_count: int) -> None:
        if member_count > self._max_member_count:
            self._max_member_count, self._backoff_factor = member_count, 1


class ImpairmentDetector:
    """Detects a live leader that is slower than this standby, or that lacks only workers which it reaches.

    A congested worker or the leader's own load can impair whichever orchestrator leads, so each takeover
    doubles the time until the next one.
    """

    def __init__(self, failure_timeout_seconds: float, slow_peers: SlowPeerDetector) -> None:
        self._timeout_seconds = CUT_OFF_TIMEOUT_FACTOR * failure_timeout_seconds
        self._slow_peers = slow_peers
        self._hold = Hold()
        # The leader's epoch, and since when it has lacked a worker in that epoch.
        self._lack_start: tuple[int, float] | None = None

    def observe_leader(self, leader: Leader, connected_names: Iterable[str], now: float) -> bool:
        """Return whether to acquire the next epoch. connected_names are this standby's workers."""
        status, names = leader.status, set(connected_names)
        missing_names = sorted(names.difference(status.live_workers, status.slow_workers))
        has_all_workers = names.union(self._slow_peers.slow_names).issuperset(status.live_workers)
        # A model change, whose status has no workers, must keep its epoch.
        if not (missing_names and has_all_workers and status.live_workers):
            self._lack_start = None
        elif not self._lack_start or self._lack_start[0] != leader.epoch:
            self._lack_start = leader.epoch, now
        is_lacking = self._lack_start is not None and now - self._lack_start[1] >= self._timeout_seconds
        is_slow = has_all_workers and self._slow_peers.is_slower_than_self(status.delay_seconds)
        if self._hold.is_active(now) or not (is_lacking or is_slow):
            return False
        logger.warning(
            "taking over: the leader has delay_seconds=%.3f and lacks workers=%s",
            status.delay_seconds,
            missing_names,
        )
        self._hold.start_hold(now)
        return True


class IsolatedError(Exception):
    """The leader yields, because a standby may reach a dependency that it does not."""


class OutageTimer:
    """Detects that dependency has been unreachable for timeout_seconds, counted from now at the earliest."""

    def __init__(self, dependency: str, timeout_seconds: float, now: float) -> None:
        self._dependency = dependency
        self._timeout_seconds = timeout_seconds
        self._reachable_time = now

    def observe_reachability(self, is_reachable: bool, now: float) -> None:
        """Raise IsolatedError if the leader should yield."""
        if is_reachable:
            self._reachable_time = now
        elif now - self._reachable_time >= self._timeout_seconds:
            reason = f"cannot reach {self._dependency} for timeout_seconds={self._timeout_seconds}"
            logger.warning("yielding leadership: %s", reason)
            raise IsolatedError(reason)

"""Decides which changes may join the control log. No I/O."""

from collections import Counter
from collections.abc import Callable, Sequence

import msgspec

from guildhall.accounting.control import events
from guildhall.accounting.control.state import ControlState, DatasetIndex, apply_events
from guildhall.errors import InvalidInputError, RateLimitError
from guildhall.ledger.control.restrictions import is_finite_restriction

# A signed edit with 32 skill rules and the longest names has about 13,000 bytes.
MAX_CHANGE_BYTES = 16384
# A signed checkpoint has a leaf for every member, departed ones included, and must fit into one etcd request.
# tests/ledger/test_capacity_limits.py checks each limit against the bounds from which it derives.
MAX_MEMBER_COUNT = 6000
# An event is pending until a committed step embeds it, so pending events accumulate while training pauses.
# One message to a worker must hold them all.
MAX_PENDING_EVENTS = 16384
MAX_PENDING_PROFILE_EDITS = 2048
MAX_PENDING_EVENTS_PER_MEMBER = 512
# A step can need further changes, such as enrollments. After each resumption by the operator, this many are
# accepted whatever the limits above, with one profile edit per member.
RESERVE_EVENTS = 4096
RESERVE_EVENTS_PER_MEMBER = 256
_RESUMPTION = events.PauseChanged(is_paused=False)

# Receives the state directly before a change, and raises a GuildhallError to refuse the change.
Precondition = Callable[[ControlState], object]


def normalize_change(change: events.Change) -> events.Change:
    """Return change as readers will decode it. Raises InvalidInputError if they could not.

    msgspec checks types and constraints only on decoding, and one undecodable event would stop every reader.
    """
    name = type(change).__name__
    try:
        data = msgspec.msgpack.encode(events.Event(0, change))
        if len(data) > MAX_CHANGE_BYTES:
            raise InvalidInputError(f"{name} has {len(data)} bytes; the limit is {MAX_CHANGE_BYTES}")
        return msgspec.msgpack.decode(data, type=events.Event).change
    except (msgspec.MsgspecError, OverflowError, TypeError, UnicodeError) as error:
        raise InvalidInputError(f"{name} is invalid: {error}") from error


def get_member_id(change: events.Change) -> str | None:
    """Return the member that change concerns, if any."""
    if isinstance(change, events.SkillRegistered):
        return change.owner_id
    return getattr(change, "member_id", None)


class _ChangeCounts:
    def __init__(self) -> None:
        self.total = 0
        self.by_member = Counter[str | None]()
        self.edits_by_member = Counter[str]()

    def add_change(self, change: events.Change) -> None:
        self.total += 1
        self.by_member[get_member_id(change)] += 1
        if isinstance(change, events.ProfileEdited):
            self.edits_by_member[change.member_id] += 1

    def has_capacity(self, member_id: str | None, max_total: int, max_per_member: int) -> bool:
        return self.total < max_total and (member_id is None or self.by_member[member_id] < max_per_member)


class ChangeAdmission:
    """Validates consecutive changes against control and the limits on pending events."""

    def __init__(self, control: ControlState, pending_events: Sequence[events.Event]) -> None:
        self._control = control
        self._datasets = DatasetIndex()
        self._pending = _ChangeCounts()
        # The changes after the last pending resumption, or None without one.
        self._reserved: _ChangeCounts | None = None
        for event in pending_events:
            self._count_change(event.change)

    @property
    def needs_resumption(self) -> bool:
        """Whether the limits refuse changes that they would accept after a resumption."""
        return any(
            self._is_full(member_id, is_edit=member_id is not None)
            for member_id in (None, *self._pending.by_member)
        )

    def admit_change(
        self, change: events.Change, *preconditions: Precondition, is_recovery: bool = False
    ) -> None:
        """Count change as appended, or raise the GuildhallError that refuses it.

        is_recovery lifts the limits on pending events, so its caller must bound such changes itself.
        """
        for check_precondition in preconditions:
            check_precondition(self._control)
        control = apply_events(
            self._control, [events.Event(self._control.sequence + 1, change)], self._datasets
        )
        if len(control.members) > max(len(self._control.members), MAX_MEMBER_COUNT):
            raise InvalidInputError(
                f"the ledger has member_count={len(self._control.members)}, departed ones included; "
                f"the limit is {MAX_MEMBER_COUNT}, because a signed checkpoint must list them all"
            )
        is_full = self._is_full(get_member_id(change), isinstance(change, events.ProfileEdited))
        if change == _RESUMPTION:
            # It renews the reserve, so the reserve cannot limit it.
            is_full = self._pending.total >= MAX_PENDING_EVENTS
        if is_full and not (is_recovery or self._is_exempt(change)):
            raise RateLimitError(
                f"pending_event_count={self._pending.total} changes are waiting for the next step; "
                f"retry this {type(change).__name__} after training has resumed. `guildhall status` says "
                "why it is paused, and the operator can end a pause with `guildhall training resume`"
            )
        self._control = control
        self._count_change(change)

    def _count_change(self, change: events.Change) -> None:
        self._pending.add_change(change)
        if change == _RESUMPTION:
            self._reserved = _ChangeCounts()
        elif self._reserved:
            self._reserved.add_change(change)

    def _is_full(self, member_id: str | None, is_edit: bool) -> bool:
        pending, reserved = self._pending, self._reserved
        has_capacity = pending.has_capacity(member_id, MAX_PENDING_EVENTS, MAX_PENDING_EVENTS_PER_MEMBER)
        if has_capacity and not (is_edit and pending.edits_by_member.total() >= MAX_PENDING_PROFILE_EDITS):
            return False
        if reserved is None or (is_edit and member_id in reserved.edits_by_member):
            return True
        return not reserved.has_capacity(member_id, RESERVE_EVENTS, RESERVE_EVENTS_PER_MEMBER)

    def _is_exempt(self, change: events.Change) -> bool:
        """Exempt changes cannot repeat without a limited change in between, so the log stays bounded."""
        match change:
            case events.PauseChanged(is_paused=False):
                return self._control.is_paused or self.needs_resumption
            case events.ProfileEdited(member_id) if member_id not in self._pending.edits_by_member:
                return True
            # A backup can hold a full log, and training resumes only after these changes.
            case events.TokenReinstated() | events.MemberReinstated():
                return True
            case events.TreasuryReconciled():
                return self._control.restore.needs_reconciliation
            case events.ProfileConfirmed(member_id):
                return self._control.get_member(member_id).needs_confirmation
        return is_finite_restriction(self._control, change)

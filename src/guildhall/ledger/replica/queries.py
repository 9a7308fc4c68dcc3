"""Answers to read requests. Snapshots serve as the index of profile versions and of members' entries."""

import bisect
import itertools
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.balances import encode_balances
from guildhall.accounting.entries import ENTRY_DTYPE, encode_entries
from guildhall.accounting.events import ProfileEdited
from guildhall.accounting.profiles import Profile
from guildhall.accounting.records import Head, decode_record
from guildhall.errors import IntegrityError, InvalidInputError, NotFoundError
from guildhall.ledger import replica_messages as messages
from guildhall.ledger.replica.history import History
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT, get_segment_index, get_segment_versions
from guildhall.ledger.store.state import LedgerState, SnapshotSummary, encode_snapshot

MAX_ENTRY_LIMIT = 10_000


def answer_query(history: History, request: messages.ReadRequest) -> object:
    """Return the response to request. Blocks on the disk."""
    head = request.head
    history.verify_head(head)
    match request:
        case messages.GetRecords(_, start_step, end_step):
            return _list_records(history, head, start_step, end_step)
        case messages.GetBlob(_, version, kind):
            return history.read_blob(_check_version(head, version), kind)
        case messages.GetSnapshot(_, version):
            return encode_snapshot(history.get_state(_check_version(head, version)))
        case messages.GetControlState():
            return history.get_state(head.model_version).control
        case messages.GetBalances(_, version):
            return encode_balances(history.get_state(_check_version(head, version)).balances)
        case messages.GetProfile(_, member_id, profile_version):
            return _find_profile(history, head, member_id, profile_version)
        case messages.GetMemberEntries():
            return _list_member_entries(history, request)


def _check_version(head: Head, model_version: int) -> int:
    if not 0 <= model_version <= head.model_version:
        raise NotFoundError(
            f"model_version={model_version} is not committed; the latest is {head.model_version}"
        )
    return model_version


def _get_rest_of_segment(first_version: int, last_version: int) -> range:
    """Return the versions from first_version to last_version or the segment's end, whichever is earlier."""
    segment_end = get_segment_versions(get_segment_index(first_version)).stop
    return range(first_version, min(last_version + 1, segment_end))


def _list_records(history: History, head: Head, start_step: int, end_step: int) -> list[bytes]:
    if start_step >= end_step:
        return []
    versions = _get_rest_of_segment(_check_version(head, start_step + 1), min(end_step, head.model_version))
    return [history.get_record(version) for version in versions]


def _find_segment_start(history: History, head: Head, predicate: Callable[[SnapshotSummary], bool]) -> int:
    """Return the version after the last snapshot below head at which predicate is false, or 0."""
    last_version = min(head.model_version - 1, history.core.snapshot_version)
    segment_index = bisect.bisect_left(
        range(last_version // STEPS_PER_SEGMENT + 1),
        True,
        key=lambda index: predicate(history.get_summary(index)),
    )
    return get_segment_versions(segment_index).start


def _get_counter(counters: NDArray[np.int64], member_index: int) -> int:
    return int(counters[member_index]) if 0 <= member_index < len(counters) else 0


def _find_profile(history: History, head: Head, member_id: str, profile_version: int) -> Profile:
    def has_version(summary: SnapshotSummary) -> bool:
        return _get_counter(summary.profile_versions, member.index) >= profile_version

    member = history.get_state(head.model_version).control.get_member(member_id)
    current = member.profile
    if not 0 <= profile_version <= current.version:
        raise NotFoundError(f"member_id={member_id!r} has no profile version={profile_version}")
    if profile_version == current.version:
        return current
    if profile_version == 0:
        return Profile()
    for version in range(_find_segment_start(history, head, has_version), head.model_version + 1):
        for event in decode_record(history.get_record(version)).events:
            match event.change:
                case ProfileEdited() as edit if (edit.member_id, edit.version) == (
                    member_id,
                    profile_version,
                ):
                    return Profile(profile_version, edit.rules, event.effective_step)
    raise IntegrityError(f"no record embeds profile version={profile_version} of member_id={member_id!r}")


def _list_member_entries(history: History, request: messages.GetMemberEntries) -> messages.MemberEntries:
    if not 1 <= request.limit <= MAX_ENTRY_LIMIT:
        raise InvalidInputError(f"limit={request.limit} is not between 1 and {MAX_ENTRY_LIMIT}")
    entries = _iterate_member_entries(history, request.head, request.member_index, request.start_step)
    found = list(itertools.islice(entries, request.limit))
    return messages.MemberEntries(
        steps=[step for step, _, _ in found],
        entries=encode_entries(np.array([row for _, row, _ in found], ENTRY_DTYPE)),
        worker_names=[worker_name for _, _, worker_name in found],
    )


def _iterate_member_entries(
    history: History, head: Head, member_index: int, start_step: int
) -> Iterator[tuple[int, np.void, str]]:
    """Yield the step, row and worker name of each of the member's entries."""
    version = max(0, start_step) + 1
    while version <= head.model_version:
        record, entries = history.get_step(version)
        rows = entries[entries["member_index"] == member_index]
        for row in rows:
            worker_index = int(row["worker_index"])
            yield record.step, row, record.workers[worker_index] if worker_index < len(record.workers) else ""
        if len(rows) == 0 and version % STEPS_PER_SEGMENT == 0 and version <= history.core.snapshot_version:
            version = _skip_absence(history, head, member_index, version)
        else:
            version += 1


def _skip_absence(history: History, head: Head, member_index: int, snapshot_version: int) -> int:
    """Return the start of the next segment with an entry of the member, or the version after head."""
    entry_count = _get_counter(
        history.get_summary(get_segment_index(snapshot_version)).entry_counts, member_index
    )

    def has_later_entry(prefix: SnapshotSummary | LedgerState) -> bool:
        return _get_counter(prefix.entry_counts, member_index) > entry_count

    if not has_later_entry(history.get_state(head.model_version)):
        return head.model_version + 1
    return _find_segment_start(history, head, has_later_entry)

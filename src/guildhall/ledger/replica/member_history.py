"""One member's entries and earlier profile versions.

The snapshots' counters locate the segment, and its index holds the member's rows. A segment that has no index
yet is scanned.
"""

import bisect
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import ENTRY_DTYPE, decode_entries, encode_entries
from guildhall.accounting.pay.month_totals import Boundary
from guildhall.accounting.pay.weighted_totals import StepScale, measure_step
from guildhall.accounting.profiles import Profile
from guildhall.accounting.records import Head
from guildhall.errors import IntegrityError, InvalidInputError, NotFoundError
from guildhall.ledger.replica.history import History
from guildhall.ledger.replication import replica_messages as messages
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT, get_segment_index, get_segment_versions
from guildhall.ledger.store.member_index import (
    IndexHeader,
    MemberBlock,
    TransposedSegment,
    list_edited_profiles,
)
from guildhall.ledger.store.state import SnapshotSummary

MAX_ENTRY_LIMIT = 10_000


class _Row(NamedTuple):
    step: int
    data: bytes
    workers: tuple[str, ...]
    scale: StepScale | None


def find_unindexed_segment(history: History) -> int | None:
    """Return the latest sealed segment that needs an index and is not waiting for a repair."""
    repairs = history.repairs
    excluded = history.member_index.indexed_segments | repairs.damaged_segments | repairs.damaged_snapshots
    segments = range(history.core.snapshot_version // STEPS_PER_SEGMENT, -1, -1)
    return next((index for index in segments if index not in excluded), None)


def index_segment(history: History, segment_index: int) -> None:
    versions = get_segment_versions(segment_index)
    state = history.get_state(versions[-1])
    segment = TransposedSegment(map(history.decode_step, versions), len(state.control.members))

    def generate_blocks() -> Iterator[MemberBlock]:
        for member in state.control.members.values():
            history.yield_to_writer()
            yield segment.create_block(member.index, member.member_id)

    history.member_index.write_segment(segment_index, state.head.hash, segment, generate_blocks())


def find_profile(history: History, head: Head, member_id: str, profile_version: int) -> Profile:
    def has_version(summary: SnapshotSummary) -> bool:
        return _get_counter(summary.profile_versions, member.index) >= profile_version

    member = history.get_control(head.model_version).get_member(member_id)
    if not 0 <= profile_version <= member.profile.version:
        raise NotFoundError(f"member_id={member_id!r} has no profile version={profile_version}")
    if profile_version == member.profile.version:
        return member.profile
    if profile_version == 0:
        return Profile()
    versions = range(_find_segment_start(history, head, has_version), head.model_version + 1)
    for profile in _iterate_profiles(history, versions, member.index, member_id):
        if profile.version == profile_version:
            return profile
    raise IntegrityError(f"no record embeds profile version={profile_version} of member_id={member_id!r}")


def list_member_entries(history: History, request: messages.GetMemberEntries) -> messages.MemberEntries:
    if not 1 <= request.limit <= MAX_ENTRY_LIMIT:
        raise InvalidInputError(f"limit={request.limit} is not between 1 and {MAX_ENTRY_LIMIT}")
    head = request.head
    rows: list[_Row] = []
    version = max(0, request.start_step) + 1
    while version <= head.model_version and len(rows) < request.limit:
        versions = get_rest_of_segment(version, head.model_version)
        for row in _iterate_rows(history, versions, request):
            rows.append(row)
            if len(rows) == request.limit:
                break
        is_absent = len(rows) < request.limit and not (rows and rows[-1].step + 1 == versions[-1])
        if is_absent and versions[-1] <= min(history.core.snapshot_version, head.model_version - 1):
            version = _skip_absence(history, head, request.member_index, versions[-1])
        else:
            version = versions.stop
    entries = np.frombuffer(b"".join(row.data for row in rows), ENTRY_DTYPE)
    worker_names = [
        row.workers[worker_index] if worker_index < len(row.workers) else ""
        for row, worker_index in zip(rows, entries["worker_index"].tolist(), strict=True)
    ]
    scales = [row.scale for row in rows if row.scale and request.includes_scales]
    return messages.MemberEntries([row.step for row in rows], encode_entries(entries), worker_names, scales)


def get_rest_of_segment(first_version: int, last_version: int) -> range:
    """Return the versions from first_version to last_version or the segment's end, whichever is earlier."""
    segment_end = get_segment_versions(get_segment_index(first_version)).stop
    return range(first_version, min(last_version + 1, segment_end))


def _read_block(history: History, version: int, member_index: int) -> tuple[IndexHeader, MemberBlock] | None:
    segment_index = get_segment_index(version)
    if segment_index not in history.member_index.indexed_segments or not history.is_sealed(segment_index):
        return None
    return history.member_index.read_block(segment_index, history.find_last_hash(segment_index), member_index)


def _iterate_profiles(
    history: History, versions: range, member_index: int, member_id: str
) -> Iterator[Profile]:
    if indexed := _read_block(history, versions.start, member_index):
        yield from indexed[1].profiles
    for version in versions:
        for editor_id, profile in list_edited_profiles(history.decode_record(version)):
            if editor_id == member_id:
                yield profile


def _iterate_rows(history: History, versions: range, request: messages.GetMemberEntries) -> Iterator[_Row]:
    """versions lies within one segment."""
    member_index = request.member_index
    if not history.is_recent(versions.start) and (
        indexed := _read_block(history, versions.start, member_index)
    ):
        yield from _iterate_indexed_rows(*indexed, versions)
        return
    for version in versions:
        record, entries = history.get_step(version)
        member_indexes = entries["member_index"]
        row_index = int(member_indexes.searchsorted(member_index))
        if row_index < len(entries) and member_indexes[row_index] == member_index:
            data = entries[row_index : row_index + 1].tobytes()
            scale = measure_step(entries, record.batch_size) if request.includes_scales else None
            yield _Row(record.step, data, record.workers, scale)


def _iterate_indexed_rows(header: IndexHeader, block: MemberBlock, versions: range) -> Iterator[_Row]:
    data = decode_entries(block.entries).tobytes()
    change_steps = list(header.workers_by_step)
    offsets = range(0, len(data), ENTRY_DTYPE.itemsize)
    for step_offset, offset in zip(block.list_step_offsets(), offsets, strict=True):
        if (step := change_steps[0] + step_offset) + 1 in versions:
            workers = header.workers_by_step[change_steps[bisect.bisect(change_steps, step) - 1]]
            scale = header.step_scales[step_offset]
            yield _Row(step, data[offset : offset + ENTRY_DTYPE.itemsize], workers, scale)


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


def _skip_absence(history: History, head: Head, member_index: int, snapshot_version: int) -> int:
    """Return the start of the next segment with an entry of the member, or the version after head."""
    entry_count = _get_counter(
        history.get_summary(get_segment_index(snapshot_version)).entry_counts, member_index
    )

    def has_later_entry(prefix: SnapshotSummary | Boundary) -> bool:
        return _get_counter(prefix.entry_counts, member_index) > entry_count

    if not has_later_entry(history.get_totals(head.model_version)):
        return head.model_version + 1
    return _find_segment_start(history, head, has_later_entry)

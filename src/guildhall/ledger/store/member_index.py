"""A sealed segment's entries and profile versions, by member. The files are derived and may be deleted.

store/member-index-VERSION/INDEX holds a frame with the segment's last hash and the offsets of the other
frames, then one frame per member. A release deletes the directories of other versions.
"""

import itertools
import shutil
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.entries import ENTRY_DTYPE, Entries, encode_entries
from guildhall.accounting.pay.weighted_totals import StepScale, measure_step
from guildhall.accounting.profiles import Profile
from guildhall.accounting.records import StepRecord
from guildhall.formats.frames import FRAME_HEADER, decode_frame, encode_frames
from guildhall.formats.versions import MEMBER_INDEX_FORMAT
from guildhall.ledger.store.files import FileTree, list_names, read_file
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT

MAX_HEADER_BYTES = 1 << 20

# NumPy copies opaque rows with memcpy, and structured rows field by field.
_ROW_DTYPE = np.dtype((np.void, ENTRY_DTYPE.itemsize))


class MemberBlock(Struct, frozen=True, array_like=True):
    """One member's part of one segment."""

    # One bit for each step of the segment, which is set if the member has an entry.
    step_mask: bytes = b""
    # The output of encode_entries, with one row per set bit.
    entries: bytes = encode_entries(np.zeros(0, ENTRY_DTYPE))
    profiles: list[Profile] = []

    def list_step_offsets(self) -> list[int]:
        return np.flatnonzero(np.unpackbits(np.frombuffer(self.step_mask, np.uint8))).tolist()


class IndexHeader(Struct, frozen=True, array_like=True):
    last_hash: str
    # The frame of member_index i spans offsets[i] to offsets[i + 1], counted from the end of this frame.
    offsets: list[int]
    # StepRecord.workers at the first step, and at each step at which it changes.
    workers_by_step: dict[int, tuple[str, ...]]
    # One for each step of the segment.
    step_scales: list[StepScale]


def list_edited_profiles(record: StepRecord) -> Iterator[tuple[str, Profile]]:
    """Yield the member_id and the new profile of each edit that record embeds."""
    for event in record.events:
        if isinstance(edit := event.change, ProfileEdited):
            yield edit.member_id, Profile(edit.version, edit.rules, event.effective_step)


class TransposedSegment:
    """steps holds the records and decoded entries of one segment, in order."""

    def __init__(self, steps: Iterable[tuple[StepRecord, Entries]], member_count: int) -> None:
        self.workers_by_step: dict[int, tuple[str, ...]] = {}
        self.step_scales: list[StepScale] = []
        self._rows = np.empty((member_count, STEPS_PER_SEGMENT), _ROW_DTYPE)
        self._has_row = np.zeros(self._rows.shape, bool)
        self._profiles: defaultdict[str, list[Profile]] = defaultdict(list)
        workers = None
        for column, (record, entries) in enumerate(steps):
            self.step_scales.append(measure_step(entries, record.batch_size))
            self._rows[entries["member_index"], column] = entries.view(_ROW_DTYPE)
            self._has_row[entries["member_index"], column] = True
            if record.workers != workers:
                workers = self.workers_by_step[record.step] = record.workers
            for member_id, profile in list_edited_profiles(record):
                self._profiles[member_id].append(profile)

    def create_block(self, member_index: int, member_id: str) -> MemberBlock:
        has_row = self._has_row[member_index]
        entries = self._rows[member_index, has_row].view(ENTRY_DTYPE)
        return MemberBlock(np.packbits(has_row).tobytes(), encode_entries(entries), self._profiles[member_id])


class MemberIndex:
    """Any thread may read. One thread may write."""

    def __init__(self, store_directory: Path) -> None:
        self._directory = store_directory / f"member-index-{MEMBER_INDEX_FORMAT.version}"
        for directory in set(store_directory.glob("member-index-*")) - {self._directory}:
            shutil.rmtree(directory)
        self._files = FileTree()
        self._files.mark_changed(self._directory)
        # The segments whose file exists and is not known to be damaged.
        self.indexed_segments = {int(name) for name in list_names(self._directory) if name.isdecimal()}

    def measure_size(self) -> int:
        return self._files.measure_size()

    def write_segment(
        self,
        segment_index: int,
        last_hash: str,
        segment: TransposedSegment,
        blocks: Iterable[MemberBlock],
    ) -> None:
        """blocks is in member index order."""
        frames = [encode_frames([msgspec.msgpack.encode(block)]) for block in blocks]
        offsets = list(itertools.accumulate(map(len, frames), initial=0))
        fields = IndexHeader(last_hash, offsets, segment.workers_by_step, segment.step_scales)
        header = encode_frames([msgspec.msgpack.encode(fields)])
        self._files.replace_file(self._get_path(segment_index), b"".join([header, *frames]))
        self.indexed_segments.add(segment_index)

    def read_block(
        self, segment_index: int, last_hash: str, member_index: int
    ) -> tuple[IndexHeader, MemberBlock] | None:
        """Return None, and remove the segment from indexed_segments, unless its file is intact."""
        path = self._get_path(segment_index)
        size_field = read_file(path, size=FRAME_HEADER.size).ljust(FRAME_HEADER.size, b"\0")
        header_size = FRAME_HEADER.size + min(FRAME_HEADER.unpack(size_field)[1], MAX_HEADER_BYTES)
        header_body = decode_frame(read_file(path, size=header_size), 0)
        header = msgspec.msgpack.decode(header_body, type=IndexHeader) if header_body else None
        if header and header.last_hash == last_hash:
            if not 0 <= member_index < len(header.offsets) - 1:
                return header, MemberBlock()
            start, end = header.offsets[member_index : member_index + 2]
            if body := decode_frame(read_file(path, header_size + start, end - start), 0):
                return header, msgspec.msgpack.decode(body, type=MemberBlock)
        self.indexed_segments.discard(segment_index)
        return None

    def _get_path(self, segment_index: int) -> Path:
        return self._directory / f"{segment_index:08d}"

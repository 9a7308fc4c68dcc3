"""Random access to the samples of data files of any size. A sample is tokenized when it is read."""

import bisect
import functools
import logging
import operator
import os
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control.quotas import DIGEST_SEPARATOR
from guildhall.accounting.records import compute_sha256
from guildhall.data.batch import Batch, Indexes
from guildhall.data.documents import Document, Sample
from guildhall.data.examples import ExampleParser, create_batch
from guildhall.data.formats import read_content
from guildhall.data.index.blocks import (
    decode_copied_block,
    extend_set_hash,
    extend_total_hash,
    hash_passages,
    parse_block,
)
from guildhall.data.index.catalog import Catalog, read_signature
from guildhall.data.index.changes import DatasetChangedError, compute_checksum, has_other_partition
from guildhall.data.manifests import ManifestReader
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import (
    BLOCKS_FILE,
    TAIL_BYTES,
    FileLayout,
    FileState,
    Segment,
    Signature,
    decode_table,
)
from guildhall.formats.versions import RECORD_FORMAT

# In hexadecimal digits. A Hello has room for 128 characters of a whole digest.
SET_DIGEST_LENGTH = 32

logger = logging.getLogger(__name__)


class FileDataset:
    """The first sample_count samples of catalog. Later commits and appends to the files do not affect it.

    Holds no file descriptor between reads.
    """

    def __init__(self, catalog: Catalog, sample_count: int) -> None:
        self.generation = catalog.generation
        self.sample_count = sample_count
        self.source_digest = catalog.source_digest
        self._catalog = catalog
        self._files = catalog.files
        self._segments = catalog.segments
        self._blocks_path = catalog.directory / BLOCKS_FILE
        self._get_parser = functools.cache(functools.partial(ExampleParser, catalog.spec))
        # By a file's path and a range of its bytes, the signature under which that range was last compared.
        self._verified_ranges: dict[tuple[bytes, int, int], Signature] = {}
        self._reported_paths: set[bytes] = set()
        self._is_text_erased = catalog.is_text_erased
        # At most one segment, by its table_offset.
        self._passages_by_segment: dict[int, list[Document]] = {}
        total_hash, set_hash = self._compute_hashes() if sample_count else (0, None)
        self.digest = compute_sha256(b"%b %d %d" % (catalog.encoding, sample_count, total_hash))
        if set_hash is not None:
            set_digest = compute_sha256(b"%b %d set %d" % (catalog.encoding, sample_count, set_hash))
            self.digest += DIGEST_SEPARATOR + set_digest[:SET_DIGEST_LENGTH]

    def read_batch(
        self,
        indexes: Indexes,
        excluded_tasks: Sequence[int] = (),
        format_version: int = RECORD_FORMAT.version,
    ) -> Batch:
        """Omit the rows that name no task and could belong to one of excluded_tasks.

        They are samples of another task, so omit_tasks cannot recognize them in a Batch. format_version is
        that of the visit's step.
        """
        spec = self._catalog.spec
        names = {task.name for index, task in enumerate(spec.tasks) if index in excluded_tasks}

        def is_omitted(segment: Segment, passage: Document) -> bool:
            if format_version < 5:
                return passage.lacks_default_label and spec.default_task_name in names
            return bool({*excluded_tasks} - {spec.text_task_index}) and self._is_ambiguous(segment, passage)

        samples = [self._read_sample(int(index), is_omitted) for index in indexes]
        # Commands read an index to verify earlier entries, which used the partitions of that time.
        if not self._catalog.is_read_only:
            self._require_current_files(indexes)
        return create_batch(spec, list(filter(None, samples)))

    def measure_unnamed_fractions(self, max_sample_count: int) -> dict[int, float]:
        """Return, by task index, the part of a fixed random selection that any exclusion would omit."""
        flags_by_task: dict[int, list[bool]] = {}

        def record_passage(_: Segment, passage: Document) -> bool:
            flags_by_task.setdefault(passage.task_index, []).append(passage.may_have_target)
            return True

        size = min(self.sample_count, max_sample_count)
        for index in np.sort(np.random.default_rng(0).choice(self.sample_count, size, replace=False)):
            self._read_sample(int(index), record_passage)
        return {task: sum(flags) / len(flags) for task, flags in flags_by_task.items() if any(flags)}

    def _require_current_files(self, indexes: Indexes) -> None:
        """Compare what gives the rows their meaning, and is no part of their blocks."""
        segments = (self._find_segment(int(index))[0] for index in indexes)
        ranges = {(each.file_index, each.layout and each.layout.header_range) for each in segments}
        manifests = ManifestReader()
        for file_index, later_range in ranges:
            state = self._files[file_index]
            path = Path(os.fsdecode(state.path))
            if has_other_partition(state):
                raise DatasetChangedError(f"{path}: the file is now in another partition")
            if manifests.is_replaced(path) or manifests.find_conflict(path):
                raise DatasetChangedError(f"{path}: its dataset was saved again without this file")
            if (
                state.layout
                and state.layout.is_seekable
                and (header := later_range or state.layout.header_range)
            ):
                start, end, checksum = header
                self._read_range(state.path, start, end - start, checksum)

    def _is_ambiguous(self, segment: Segment, passage: Document) -> bool:
        """Log a warning for the first such passage of each file."""
        spec, state = self._catalog.spec, self._files[segment.file_index]
        if passage.may_have_target and state.path not in self._reported_paths:
            self._reported_paths.add(state.path)
            logger.warning(
                "%s: rows that name no task are omitted, because they could belong to a task that the "
                "profile excludes; if they do not, move the file to a directory named 'task=%s'",
                os.fsdecode(state.path),
                spec.tasks[passage.task_index].name,
            )
        return passage.may_have_target

    def _read_sample(self, index: int, is_omitted: Callable[[Segment, Document], bool]) -> Sample | None:
        if not 0 <= index < self.sample_count:
            raise InvalidInputError(f"index={index} is outside [0, sample_count={self.sample_count})")
        segment, previous = self._find_segment(index)
        previous_count = previous.total_sample_count if previous else 0
        blocks, sample_counts = self._read_table(segment)
        sample_ends = np.cumsum(sample_counts, dtype=np.int64)
        passage_index = int(np.searchsorted(sample_ends, index - previous_count, side="right"))
        block_index = int(np.searchsorted(blocks["passage_end"], passage_index, side="right"))
        # Both of the following indexes are negative: they count from the end of the block and the passage.
        passage = self._read_block(segment, blocks, block_index)[
            passage_index - int(blocks["passage_end"][block_index])
        ]
        if is_omitted(segment, passage):
            return None
        samples = self._get_parser().readers[passage.task_index].encode_passage(passage)
        if len(samples) < sample_counts[passage_index]:
            # Before revision 3, the hashing tokenizer depends on the Unicode version of Python.
            self._catalog.invalidate_generation(self.generation)
            raise DatasetChangedError("a text has fewer tokens than when it was indexed")
        return samples[index - previous_count - int(sample_ends[passage_index])]

    def _find_segment(self, index: int) -> tuple[Segment, Segment | None]:
        """Return the segment of a sample, and the segment before that one."""
        segment_index = bisect.bisect(self._segments, index, key=operator.attrgetter("total_sample_count"))
        return self._segments[segment_index], self._segments[segment_index - 1] if segment_index else None

    def _compute_hashes(self) -> tuple[int, int | None]:
        """Return the total_hash and total_set_hash of the first sample_count samples."""
        segment, previous = self._find_segment(self.sample_count - 1)
        if segment.total_sample_count == self.sample_count:
            return segment.total_hash, segment.total_set_hash
        # The index was rebuilt after an append, so the dataset ends within a segment.
        previous_count, total_hash, set_hash = (
            (previous.total_sample_count, previous.total_hash, previous.total_set_hash)
            if previous
            else (0, 0, 0)
        )
        blocks, sample_counts = self._read_table(segment)
        passages = [each for index in range(len(blocks)) for each in self._read_block(segment, blocks, index)]
        is_included = np.cumsum(sample_counts) <= self.sample_count - previous_count
        hashes, counts = hash_passages(self._get_parser(), passages)[is_included], sample_counts[is_included]
        return extend_total_hash(total_hash, previous_count, hashes, counts), extend_set_hash(
            set_hash, hashes, counts
        )

    def _read_table(self, segment: Segment) -> tuple[NDArray[np.void], NDArray[np.uint32]]:
        offset = segment.table_offset
        data = self._read_range(self._blocks_path, offset, segment.table_bytes, segment.table_checksum)
        return decode_table(data, segment.block_count)

    def _read_block(self, segment: Segment, blocks: NDArray[np.void], block_index: int) -> list[Document]:
        state = self._files[segment.file_index]
        start = int(blocks["byte_end"][block_index - 1]) if block_index else 0
        end, _, checksum = blocks[block_index].item()
        layout = segment.layout or state.layout
        if layout and not segment.is_copied:
            data = self._read_range(state.path, segment.start + start, end - start, checksum)
            return parse_block(self._get_parser(segment.reader_version), layout, data)
        self._require_source(segment, state)
        if layout and self._is_text_erased:
            passage_ends = [0, *blocks["passage_end"].tolist()]
            passages = self._get_segment_passages(segment, layout)
            return passages[passage_ends[block_index] : passage_ends[block_index + 1]]
        offset = segment.table_offset + segment.table_bytes + start
        return decode_copied_block(self._read_range(self._blocks_path, offset, end - start, checksum))

    def _get_segment_passages(self, segment: Segment, layout: FileLayout) -> list[Document]:
        """Parse a copied segment from its file. A compressed file is read from its start."""
        if segment.table_offset not in self._passages_by_segment:
            state, length = self._files[segment.file_index], segment.end - segment.start
            path, size = Path(os.fsdecode(state.path)), state.signature.size
            content = read_content(path, layout, segment.start, length, size, segment.reader_version)
            passages = parse_block(self._get_parser(segment.reader_version), layout, content)
            self._passages_by_segment = {segment.table_offset: passages}
        return self._passages_by_segment[segment.table_offset]

    def _require_source(self, segment: Segment, state: FileState) -> None:
        """Raise DatasetChangedError unless the file still has the content from which segment was copied."""
        path = Path(os.fsdecode(state.path))
        try:
            signature = read_signature(path)
        except OSError as error:
            raise DatasetChangedError(f"{path}: {error.strerror}") from error
        if signature == state.signature:
            return
        start, end, expected_checksum = 0, state.signature.size, state.checksum
        if state.layout and state.layout.is_seekable:
            start, end, expected_checksum = segment.start, segment.end, segment.checksum
        elif signature.size > end and state.tail_checksum is not None:
            # A visit cannot read a whole archive after each append. ChangeDetector compares the rest.
            start, expected_checksum = max(0, end - TAIL_BYTES), state.tail_checksum
        if self._verified_ranges.get((state.path, start, end)) == signature:
            return
        checksum = compute_checksum(path, start, end) if signature.size >= end else None
        if checksum is None or checksum != expected_checksum:
            if checksum is not None:
                self._catalog.invalidate_generation(self.generation)
            raise DatasetChangedError(f"{path}: the file changed after it was indexed")
        self._verified_ranges[state.path, start, end] = signature

    def _read_range(self, path: Path | bytes, offset: int, size: int, checksum: int) -> bytes:
        try:
            with open(path, "rb", buffering=0) as stream:
                data = os.pread(stream.fileno(), size, offset)
        except OSError as error:
            if path == self._blocks_path and isinstance(error, FileNotFoundError):
                self._catalog.invalidate_generation(self.generation)
            raise DatasetChangedError(f"{os.fsdecode(path)}: {error.strerror}") from error
        if zlib.crc32(data) != checksum:
            self._catalog.invalidate_generation(self.generation)
            raise DatasetChangedError(f"{os.fsdecode(path)}: the file changed after it was indexed")
        return data

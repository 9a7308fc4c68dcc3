"""Turns a chunk into blocks of passages, and a block back into its passages. No I/O."""

import hashlib
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.documents import Document, LongExampleError, RejectedRowError, UnlabelledExampleError
from guildhall.data.examples import ExampleParser
from guildhall.data.formats import Chunk, Content
from guildhall.data.hashing import UINT64_MASK, hash_counter
from guildhall.data.index.hash_set import Hashes
from guildhall.data.rows import COLUMN_NAMES, Values
from guildhall.formats.indexes import BLOCK_DTYPE, FileLayout, RowCounts

# Reading a sample parses its block, and each block takes BLOCK_DTYPE.itemsize bytes of the index.
BLOCK_BYTES = 2048
# Larger, because each copied block is compressed by itself.
COPIED_BLOCK_CHARACTERS = 16384
# A larger chunk has a row that is too long to parse for each of its samples, so its passages are copied.
MAX_REFERENCED_CHUNK_BYTES = 4 << 20
# The same holds for a row with more entities, each of which takes about 10 microseconds.
MAX_REFERENCED_SPANS = 1000
MAX_STORED_INVALID_ROWS = 5

_PASSAGE_DECODER = msgspec.msgpack.Decoder(list[Document])


@dataclass(frozen=True)
class IndexedChunk:
    start: int
    end: int
    layout: FileLayout
    checksum: int
    source_hash: int
    line_count: int
    row_counts: RowCounts
    task_row_counts: Counter[int]
    # Each with its line index within the chunk.
    invalid_rows: list[tuple[int, str]]
    blocks: NDArray[np.void]
    # Empty if blocks refers to the data file.
    copied_data: bytes
    # One element per passage.
    hashes: Hashes
    sample_counts: NDArray[np.uint32]


def index_chunk(spec: ModelSpec, chunk: Chunk) -> IndexedChunk:
    parser, layout = ExampleParser(spec), chunk.layout
    passages: list[Document] = []
    sample_counts: list[int] = []
    # The number of passages before each offset at which a block may end.
    passage_ends: dict[int, int] = {}
    invalid_rows: list[tuple[int, str]] = []
    task_row_counts = [0] * len(spec.tasks)
    unnamed_count = 0
    unlabelled_count = split_count = rejected_count = long_count = unaligned_count = max_span_count = 0
    for end, line_index, result in parser.parse_chunk(chunk.content, layout):
        if isinstance(result, Document):
            reader = parser.readers[result.task_index]
            parts = reader.split_document(result)
            passages += parts
            if result.spans:
                max_span_count = max(max_span_count, len(result.spans))
            task_row_counts[result.task_index] += 1
            unnamed_count += result.may_have_target
            for part in parts:
                try:
                    sample_count, has_lost_target = reader.inspect_passage(part)
                    unaligned_count += has_lost_target
                except LongExampleError:
                    # Like a duplicate, it remains a passage, so that parsing a block needs no tokenizer.
                    sample_count, long_count = 0, long_count + 1
                sample_counts.append(sample_count)
            split_count += len(parts) > 1 or sample_counts[-1] > 1
        elif isinstance(result, UnlabelledExampleError):
            unlabelled_count += 1
        elif isinstance(result, RejectedRowError):
            rejected_count += 1
        else:
            invalid_rows.append((line_index, str(result)))
        passage_ends[end] = len(passages)

    data = chunk.content if isinstance(chunk.content, bytes) and layout.is_seekable else b""
    is_copied = not 0 < len(data) <= MAX_REFERENCED_CHUNK_BYTES or max_span_count > MAX_REFERENCED_SPANS
    blocks = list(_copy_blocks(passages) if is_copied else _divide_data(data, passage_ends))
    return IndexedChunk(
        start=chunk.start,
        end=chunk.start + len(chunk.content),
        layout=layout,
        checksum=zlib.crc32(data),
        source_hash=_hash_source(chunk),
        line_count=chunk.count_lines(),
        row_counts=RowCounts(
            sum(task_row_counts),
            len(invalid_rows),
            unlabelled_count,
            split_count,
            rejected_count,
            long_count,
            unaligned_count,
            unnamed_count,
        ),
        task_row_counts=Counter(dict(enumerate(task_row_counts))),
        invalid_rows=invalid_rows[:MAX_STORED_INVALID_ROWS],
        blocks=_describe_blocks(blocks),
        copied_data=b"".join(block for block, _ in blocks) if is_copied else b"",
        hashes=hash_passages(parser, passages),
        sample_counts=np.array(sample_counts, np.uint32),
    )


def parse_block(parser: ExampleParser, layout: FileLayout, data: Content) -> list[Document]:
    """Return the passages of a block of a data file."""
    documents = (result for _, _, result in parser.parse_chunk(data, layout) if isinstance(result, Document))
    return [part for each in documents for part in parser.readers[each.task_index].split_document(each)]


def decode_copied_block(data: bytes) -> list[Document]:
    return _PASSAGE_DECODER.decode(zlib.decompress(data))


def hash_passages(parser: ExampleParser, passages: Sequence[Document]) -> Hashes:
    """Passages with one task and target whose texts differ only in letter case or spacing are equal."""
    return _hash_keys(parser.readers[each.task_index].create_key(each) for each in passages)


def _hash_source(chunk: Chunk) -> int:
    """Sum the hashes of the lines or rows, so that the division into chunks does not matter."""
    content = chunk.content
    keys = content.splitlines() if isinstance(content, bytes) else map(_describe_row, content)
    return int(_hash_keys(filter(None, keys)).sum())


def _describe_row(row: Values | str) -> bytes:
    """Omit the columns whose presence depends on the model."""
    return ascii(row if isinstance(row, str) else [*map(row.get, COLUMN_NAMES)]).encode()


def _hash_keys(keys: Iterable[bytes]) -> Hashes:
    return np.frombuffer(b"".join(hashlib.sha256(key).digest()[:8] for key in keys), "<u8")


def extend_total_hash(
    total_hash: int, total_sample_count: int, hashes: Hashes, sample_counts: NDArray[np.uint32]
) -> int:
    """Add passages to the hash of a sequence. The result does not depend on the division into segments."""
    sample_ends = np.cumsum(sample_counts, dtype=np.uint64) + np.uint64(total_sample_count)
    return (total_hash + int(hash_counter(hashes, sample_ends)[sample_counts > 0].sum())) & UINT64_MASK


def extend_set_hash(set_hash: int | None, hashes: Hashes, sample_counts: NDArray[np.uint32]) -> int | None:
    """Add passages to the hash of a set. An unknown set_hash stays None."""
    return None if set_hash is None else (set_hash + int(hashes[sample_counts > 0].sum())) & UINT64_MASK


def _divide_data(data: bytes, passage_ends: dict[int, int]) -> Iterator[tuple[bytes, int]]:
    start = 0
    last_end = max(passage_ends, default=0)
    for end, passage_end in passage_ends.items():
        if end - start >= BLOCK_BYTES or end == last_end:
            yield data[start:end], passage_end
            start = end


def _copy_blocks(passages: list[Document]) -> Iterator[tuple[bytes, int]]:
    start = character_count = 0
    for end, passage in enumerate(passages, 1):
        character_count += len(passage.text)
        if character_count >= COPIED_BLOCK_CHARACTERS or end == len(passages):
            yield zlib.compress(msgspec.msgpack.encode(passages[start:end]), level=4), end
            start = end
            character_count = 0


def _describe_blocks(blocks: list[tuple[bytes, int]]) -> NDArray[np.void]:
    table = np.array(
        [(len(data), passage_end, zlib.crc32(data)) for data, passage_end in blocks], BLOCK_DTYPE
    )
    table["byte_end"] = np.cumsum(table["byte_end"])
    return table

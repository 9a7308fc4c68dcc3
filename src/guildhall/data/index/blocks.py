"""Turns a chunk into blocks of passages, and a block back into its passages. No I/O."""

import hashlib
import zlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.annotations import RejectedRowError
from guildhall.data.examples import (
    MIN_PASSAGE_LIMIT,
    Document,
    ExampleParser,
    UnlabelledExampleError,
    split_passages,
)
from guildhall.data.formats import Chunk
from guildhall.data.hashing import UINT64_MASK, hash_counter
from guildhall.data.index.hash_set import Hashes
from guildhall.data.rows import Values
from guildhall.data.tokenizer import load_tokenizer
from guildhall.formats.indexes import BLOCK_DTYPE, FileLayout, RowCounts

# Reading a sample parses its block, and each block takes BLOCK_DTYPE.itemsize bytes of the index.
BLOCK_BYTES = 2048
# Larger, because each copied block is compressed by itself.
COPIED_BLOCK_CHARACTERS = 16384
# A larger chunk has a row that is too long to parse for each of its samples, so its passages are copied.
MAX_REFERENCED_CHUNK_BYTES = 4 << 20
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
    # Each with its line index within the chunk.
    invalid_rows: list[tuple[int, str]]
    blocks: NDArray[np.void]
    # Empty if blocks refers to the data file.
    copied_data: bytes
    # One element per passage.
    hashes: Hashes
    sample_counts: NDArray[np.uint32]


def index_chunk(spec: ModelSpec, chunk: Chunk) -> IndexedChunk:
    count_samples, layout = load_tokenizer(spec).count_samples, chunk.layout
    passages: list[Document] = []
    sample_counts: list[int] = []
    # The number of passages before each offset at which a block may end.
    passage_ends: dict[int, int] = {}
    invalid_rows: list[tuple[int, str]] = []
    valid_count = unlabelled_count = split_count = rejected_count = 0
    for end, line_index, result in ExampleParser(spec).parse_chunk(chunk.content, layout):
        if isinstance(result, Document):
            parts = _split_document(result, spec)
            passages += parts
            sample_counts += [count_samples(part.text) for part in parts]
            valid_count += 1
            split_count += len(parts) > 1 or sample_counts[-1] > 1
        elif isinstance(result, UnlabelledExampleError):
            unlabelled_count += 1
        elif isinstance(result, RejectedRowError):
            rejected_count += 1
        else:
            invalid_rows.append((line_index, str(result)))
        passage_ends[end] = len(passages)

    data = chunk.content if isinstance(chunk.content, bytes) and layout.is_seekable else b""
    is_copied = not 0 < len(data) <= MAX_REFERENCED_CHUNK_BYTES
    blocks = list(_copy_blocks(passages) if is_copied else _divide_data(data, passage_ends))
    return IndexedChunk(
        start=chunk.start,
        end=chunk.start + len(chunk.content),
        layout=layout,
        checksum=zlib.crc32(data),
        source_hash=_hash_source(chunk),
        line_count=chunk.count_lines(),
        row_counts=RowCounts(valid_count, len(invalid_rows), unlabelled_count, split_count, rejected_count),
        invalid_rows=invalid_rows[:MAX_STORED_INVALID_ROWS],
        blocks=_describe_blocks(blocks),
        copied_data=b"".join(block for block, _ in blocks) if is_copied else b"",
        hashes=hash_passages(passages),
        sample_counts=np.array(sample_counts, np.uint32),
    )


def parse_block(
    spec: ModelSpec, parser: ExampleParser, layout: FileLayout, data: bytes | list[Values]
) -> list[Document]:
    """Return the passages of a block of a data file."""
    results = (result for _, _, result in parser.parse_chunk(data, layout))
    return [part for each in results if isinstance(each, Document) for part in _split_document(each, spec)]


def decode_copied_block(data: bytes) -> list[Document]:
    return _PASSAGE_DECODER.decode(zlib.decompress(data))


def hash_passages(passages: Sequence[Document]) -> Hashes:
    """Passages with one task and label whose texts differ only in letter case or spacing are equal."""
    keys = (
        b"%d %d %b" % (each.task_index, each.label_index, b" ".join(each.text.casefold().encode().split()))
        for each in passages
    )
    return _hash_keys(keys)


def _hash_source(chunk: Chunk) -> int:
    """Sum the hashes of the lines or Parquet rows, so that the division into chunks does not matter."""
    content = chunk.content
    keys = content.splitlines() if isinstance(content, bytes) else (ascii(row).encode() for row in content)
    return int(_hash_keys(filter(None, keys)).sum())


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


def _split_document(document: Document, spec: ModelSpec) -> list[Document]:
    if len(document.text) <= MIN_PASSAGE_LIMIT:
        return [document]
    texts = split_passages(document.text, spec.sequence_length)
    return [msgspec.structs.replace(document, text=text) for text in texts]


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

"""The datasets of release 0.1.0, which only the verification of its entries uses.

That release kept duplicates and cut each text at sequence_length. Its index of a data file holds one
checksummed record per row, followed by the SHA-256 of those records.
"""

import contextlib
import csv
import hashlib
import io
import itertools
import logging
import os
import sys
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.data.batch import Batch, Indexes
from guildhall.data.documents import Document, Example, Sample
from guildhall.data.examples import ExampleParser, create_batch, stream_documents
from guildhall.data.formats import CHUNK_BYTES, read_layout
from guildhall.data.index.catalog import read_signature
from guildhall.data.index.changes import DatasetChangedError
from guildhall.data.rows import COLUMN_NAMES, find_columns
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import Signature

_DIGEST_BYTES = 32
_CHECKSUM_BYTES = 4
_TRAILER_BYTES = _DIGEST_BYTES + _CHECKSUM_BYTES
_BATCH_COLUMNS = ("tokens", "lengths", "tasks", "labels")
# Replaces an index whose tokens were erased. It is empty, and its stem is the former size in bytes.
_ERASED_SUFFIX = ".erased"
# Beside each index: the Signature of its data file in JSON, followed by the SHA-256 of that file.
_CONTENT_DIGEST_FILE = "content-digest"

logger = logging.getLogger(__name__)


class Version1Dataset:
    """The indexed files among paths, in order, until they have max_sample_count samples."""

    def __init__(
        self, paths: Sequence[Path], spec: ModelSpec, directory: Path, max_sample_count: int
    ) -> None:
        self._record_dtype = _create_record_dtype(spec)
        self._files = []
        self.sample_count = 0
        digests = b""
        for path in paths:
            index_path = next(_get_index_directory(directory, path).glob("*.index"), None)
            if index_path is None or self.sample_count >= max_sample_count:
                continue
            record_count = (index_path.stat().st_size - _TRAILER_BYTES) // self._record_dtype.itemsize
            if record_count > 0:
                self._files.append(np.memmap(index_path, self._record_dtype, "r", shape=record_count))
                self.sample_count += record_count
                digests += np.memmap(index_path, mode="r")[-_TRAILER_BYTES:-_CHECKSUM_BYTES].tobytes()
        self.digest = compute_sha256(digests)

    def read_batch(self, indexes: Indexes) -> Batch:
        records = np.frombuffer(b"".join(map(self._read_record, indexes.tolist())), self._record_dtype)
        return Batch(**{name: records[name].astype(np.int32) for name in _BATCH_COLUMNS})

    def _read_record(self, index: int) -> bytes:
        for records in self._files:
            if index < len(records):
                break
            index -= len(records)
        record: bytes = records[index].tobytes()
        if record != _append_checksum(record[:-_CHECKSUM_BYTES]):
            raise DatasetChangedError(f"{records.filename} is corrupt; delete it and repeat the command")
        return record


def write_version_1_indexes(
    paths: Sequence[Path],
    spec: ModelSpec,
    directory: Path,
    sample_count: int,
    original_directory: Path | None = None,
) -> None:
    """Index the first sample_count valid rows of paths, which omits rows appended to the last file.

    With original_directory, each file is also limited to the number of rows that its index there had.
    """
    for path in filter(Path.is_file, paths):
        index_directory = _get_index_directory(directory, path)
        index_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        documents = _read_documents(path, spec)
        max_row_count = _count_records(original_directory, path, spec) if original_directory else sample_count
        digest = hashlib.sha256()
        with (index_directory / "rebuilt.index").open("wb") as stream:
            for document in itertools.islice(documents, min(sample_count, max_row_count)):
                record = _encode_record(spec, document)
                digest.update(record)
                stream.write(record)
                sample_count -= 1
            stream.write(_append_checksum(digest.digest()))


def erase_version_1_tokens(paths: Sequence[Path], directory: Path) -> None:
    """Keep only the size of each index in directory, unless its file is in paths and has only grown."""
    sources = {_get_index_directory(directory, path): path for path in paths}
    for index_path in directory.glob("[0-9a-f]" * 2 * _DIGEST_BYTES + "/*.index"):
        try:
            source, status = sources.get(index_path.parent), index_path.stat()
            if not (source and source.is_file() and _has_indexed_content(source, index_path.parent)):
                erased_path = index_path.with_name(f"{status.st_size}{_ERASED_SUFFIX}")
                erased_path.touch()
                index_path.unlink()
                logger.info("erased the tokens in %s, because its file has changed", index_path.parent)
        except (OSError, msgspec.DecodeError) as error:
            logger.warning("cannot erase removed text from %s: %s", index_path.parent, error)


def _has_indexed_content(path: Path, index_directory: Path) -> bool:
    content = (index_directory / _CONTENT_DIGEST_FILE).read_bytes()
    signature = msgspec.json.decode(content[:-_DIGEST_BYTES], type=Signature)
    if read_signature(path) == signature:
        return True
    digest = hashlib.sha256()
    with path.open("rb") as stream:
        for offset in range(0, signature.size, CHUNK_BYTES):
            digest.update(stream.read(min(CHUNK_BYTES, signature.size - offset)))
    return digest.digest() == content[-_DIGEST_BYTES:]


def _read_documents(path: Path, spec: ModelSpec) -> Iterator[Document]:
    """Release 0.1.0 applied quoting to every CSV and TSV file, and indexed none that had an invalid row."""
    if path.suffix.lower() not in (".csv", ".tsv"):
        yield from (
            each for each in stream_documents(path, spec, reader_version=1) if isinstance(each, Document)
        )
        return
    csv.field_size_limit(sys.maxsize)
    with contextlib.suppress(InvalidInputError, OSError, csv.Error), path.open("rb") as stream:
        layout, parser = read_layout(path), ExampleParser(spec, reader_version=1)
        columns = find_columns(layout.header, reader_version=1)
        stream.seek(layout.start)
        lines = io.TextIOWrapper(stream, "utf-8", errors="replace")
        for cells in csv.reader(lines, delimiter=layout.delimiter, skipinitialspace=True, strict=True):
            if tuple(cells) != layout.header and any(map(str.strip, cells)):
                values = {name: cells[index] for name, index in columns if index < len(cells)}
                text, task, label = (values.get(name, "") for name in COLUMN_NAMES)
                yield parser.resolve_example(Example(text, task, label))


def _count_records(directory: Path, path: Path, spec: ModelSpec) -> int:
    index_directory = _get_index_directory(directory, path)
    sizes = itertools.chain(
        (each.stat().st_size for each in index_directory.glob("*.index")),
        (int(each.stem) for each in index_directory.glob(f"*{_ERASED_SUFFIX}")),
    )
    return max(0, next(sizes, 0) - _TRAILER_BYTES) // _create_record_dtype(spec).itemsize


def _get_index_directory(directory: Path, path: Path) -> Path:
    return directory / compute_sha256(os.fsencode(path.absolute()))


def _encode_record(spec: ModelSpec, document: Document) -> bytes:
    tokens = load_tokenizer(spec).encode_text(document.text)
    batch = create_batch(spec, [Sample(tokens, document.task_index, document.label_index)])
    record = np.zeros(1, _create_record_dtype(spec))
    for name in _BATCH_COLUMNS:
        record[name] = getattr(batch, name)
    return _append_checksum(record.tobytes()[:-_CHECKSUM_BYTES])


def _create_record_dtype(spec: ModelSpec) -> np.dtype[np.void]:
    tokens = "tokens", "<u2" if spec.vocabulary_size <= 1 << 16 else "<u4", (spec.sequence_length,)
    return np.dtype([tokens, ("lengths", "<u4"), ("tasks", "<u4"), ("labels", "<u4"), ("checksum", "<u4")])


def _append_checksum(data: bytes) -> bytes:
    return data + zlib.crc32(data).to_bytes(_CHECKSUM_BYTES, "little")

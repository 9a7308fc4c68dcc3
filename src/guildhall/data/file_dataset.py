"""Random access to data files of any size, through an on-disk index of fixed-size tokenized records.

An index file holds the records of one data file, followed by the SHA-256 of those records. Its name
covers the data file's path and content and everything that determines the tokens, so an index that
exists is current.
"""

import contextlib
import fcntl
import hashlib
import itertools
import logging
import os
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.data.batch import Batch, Indexes
from guildhall.data.examples import Example, encode_examples, stream_examples
from guildhall.data.tokenizer import load_tokenizer
from guildhall.durable_files import write_file_atomically
from guildhall.errors import GuildhallError, InvalidInputError
from guildhall.formats.indexes import mark_index_directory
from guildhall.formats.versions import INDEX_FORMAT

logger = logging.getLogger(__name__)

EXAMPLES_PER_WRITE = 128
_CONTENT_DIGEST_FILE = "content-digest"
_DIGEST_BYTES = 32
_CHECKSUM_BYTES = 4
_BATCH_COLUMNS = ("tokens", "lengths", "tasks", "labels")


class DatasetChangedError(GuildhallError):
    """A data file or its index changed after the dataset was opened. Reopening it rebuilds the index."""


class FileDataset:
    """The examples of paths, concatenated in order. Holds no file descriptor between reads."""

    def __init__(self, paths: Sequence[Path], spec: ModelSpec, cache_directory: Path) -> None:
        if not paths or len({path.resolve() for path in paths}) < len(paths):
            raise InvalidInputError(f"paths={list(map(str, paths))} must name one or more distinct files")
        self._record_dtype = _create_record_dtype(spec)
        try:
            with _lock_directory(cache_directory):
                self._files = [_IndexedFile(path, spec, cache_directory) for path in paths]
        except OSError as error:
            raise InvalidInputError(f"{error.filename or cache_directory}: {error.strerror}") from error
        self._starts = np.cumsum([0] + [file.sample_count for file in self._files])
        self.sample_count = int(self._starts[-1])
        self.digest = compute_sha256(b"".join(file.digest for file in self._files))

    def read_batch(self, indexes: Indexes) -> Batch:
        data = b"".join(self._read_record(int(index)) for index in indexes)
        records = np.frombuffer(data, self._record_dtype)
        return Batch(**{name: records[name].astype(np.int32) for name in _BATCH_COLUMNS})

    def check_unchanged(self, indexes: Indexes) -> None:
        for file_index in set(np.searchsorted(self._starts, indexes, side="right") - 1):
            self._files[file_index].read_record(0)

    def _read_record(self, index: int) -> bytes:
        if not 0 <= index < self.sample_count:
            raise InvalidInputError(f"index={index} is outside [0, sample_count={self.sample_count})")
        file_index = np.searchsorted(self._starts, index, side="right") - 1
        return self._files[file_index].read_record(index - int(self._starts[file_index]))


class _IndexedFile:
    def __init__(self, path: Path, spec: ModelSpec, cache_directory: Path) -> None:
        self._path = path
        self._signature = _read_signature(path)
        self._record_bytes = _create_record_dtype(spec).itemsize
        encoding = spec.tasks, load_tokenizer(spec).digest, spec.vocabulary_size, spec.sequence_length
        directory = cache_directory / compute_sha256(os.fsencode(path.absolute()))
        # The tokens reveal the text, so only the owner may read them.
        directory.mkdir(mode=0o700, exist_ok=True)
        mark_index_directory(directory)
        content_digest = self._load_content_digest(directory / _CONTENT_DIGEST_FILE)
        name = compute_sha256(msgspec.json.encode([INDEX_FORMAT.version, content_digest, encoding]))
        self._index_path = directory / f"{name}.index"
        if not self._load_trailer():
            _write_index(path, spec, self._index_path, self._check_signature)
            self._load_trailer()

    def read_record(self, index: int) -> bytes:
        try:
            self._check_signature()
            with self._index_path.open("rb", buffering=0) as stream:
                record = os.pread(stream.fileno(), self._record_bytes, index * self._record_bytes)
        except OSError as error:
            raise DatasetChangedError(f"{error.filename or self._index_path}: {error.strerror}") from error
        if not _has_valid_checksum(record):
            self._index_path.unlink(missing_ok=True)
            raise DatasetChangedError(f"{self._path}: its index was corrupt and has been removed")
        return record

    def _check_signature(self) -> None:
        if _read_signature(self._path) != self._signature:
            raise DatasetChangedError(f"{self._path}: the file changed after it was opened")

    def _load_content_digest(self, cache_path: Path) -> bytes:
        """Return the data file's SHA-256, reading the file only if its signature changed."""
        signature = msgspec.json.encode(self._signature)
        if not (cache_path.exists() and cache_path.read_bytes().startswith(signature)):
            with self._path.open("rb") as stream:
                digest = hashlib.file_digest(stream, "sha256").digest()
            self._check_signature()
            write_file_atomically(cache_path, signature + digest)
        return cache_path.read_bytes().removeprefix(signature)

    def _load_trailer(self) -> bool:
        """Set sample_count and digest from the index, and return whether the index is complete."""
        if not self._index_path.exists():
            return False
        with self._index_path.open("rb") as stream:
            records_end = stream.seek(max(0, stream.seek(0, os.SEEK_END) - _DIGEST_BYTES - _CHECKSUM_BYTES))
            trailer = stream.read()
        self.sample_count, self.digest = records_end // self._record_bytes, trailer[:_DIGEST_BYTES]
        return _has_valid_checksum(trailer)


def _write_index(path: Path, spec: ModelSpec, index_path: Path, check_signature: Callable[[], None]) -> None:
    """Replace every index in the directory of index_path, which only this data file uses."""
    logger.info("indexing path=%s", path)
    for stale_path in index_path.parent.glob("*.*"):
        stale_path.unlink()
    partial_path = index_path.with_suffix(".partial")
    examples, digest = stream_examples(path, spec), hashlib.sha256()
    try:
        with partial_path.open("wb") as stream:
            while chunk := list(itertools.islice(examples, EXAMPLES_PER_WRITE)):
                records = _encode_records(spec, chunk)
                digest.update(records)
                stream.write(records)
            stream.write(_append_checksum(digest.digest()))
            stream.flush()
            os.fsync(stream)
        check_signature()
        partial_path.rename(index_path)
    finally:
        partial_path.unlink(missing_ok=True)


def _encode_records(spec: ModelSpec, examples: Sequence[Example]) -> bytes:
    records: NDArray[np.void] = np.zeros(len(examples), _create_record_dtype(spec))
    for name, column in vars(encode_examples(spec, examples)).items():
        records[name] = column
    data, size = records.tobytes(), records.itemsize
    starts = range(0, len(data), size)
    return b"".join(_append_checksum(data[start : start + size - _CHECKSUM_BYTES]) for start in starts)


def _create_record_dtype(spec: ModelSpec) -> np.dtype[np.void]:
    tokens = "tokens", "<u2" if spec.vocabulary_size <= 1 << 16 else "<u4", (spec.sequence_length,)
    return np.dtype([tokens, ("lengths", "<u4"), ("tasks", "<u4"), ("labels", "<u4"), ("checksum", "<u4")])


def _append_checksum(data: bytes) -> bytes:
    return data + zlib.crc32(data).to_bytes(_CHECKSUM_BYTES, "little")


def _has_valid_checksum(data: bytes) -> bool:
    return len(data) > _CHECKSUM_BYTES and data == _append_checksum(data[:-_CHECKSUM_BYTES])


def _read_signature(path: Path) -> tuple[int, int, int]:
    """Return the metadata that changes with the content. ctime does so even if mtime is restored."""
    status = path.stat()
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    """Exclude other processes, such as a preflight check beside a running agent."""
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "index.lock").open("wb") as stream:
        fcntl.flock(stream, fcntl.LOCK_EX)
        yield

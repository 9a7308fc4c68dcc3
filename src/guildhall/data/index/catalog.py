"""The committed state of an index. Reading it needs no lock."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import (
    CATALOG_FILE,
    GENERATION_BYTES,
    FileState,
    Progress,
    Segment,
    Signature,
    decode_commits,
    mark_index_directory,
)


class Catalog:
    """Within a generation, files and segments only grow. A new generation gets new containers."""

    # Empty if there is no usable index.
    generation: bytes
    committed_bytes: int
    files: dict[int, FileState]
    segments: list[Segment]
    hash_files: list[str]
    progress: Progress

    def __init__(self, paths: Sequence[Path], spec: ModelSpec, data_directory: Path) -> None:
        if not paths:
            raise InvalidInputError("paths is empty; expected one or more files, directories or patterns")
        self.paths = paths
        self.spec = spec
        encoding = spec.tasks, load_tokenizer(spec).digest, spec.vocabulary_size, spec.sequence_length
        self.encoding = msgspec.json.encode(encoding)
        # The first path separates nodes that share data_directory, and further paths can be added.
        name = compute_sha256(self.encoding + os.fsencode(paths[0].absolute()))
        self.directory = data_directory / f"index-{name[:16]}"
        try:
            # The index reveals the text, so only the owner may read it.
            self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            mark_index_directory(self.directory)
            self._begin_generation(b"")
            self.read_commits()
        except OSError as error:
            raise InvalidInputError(f"{error.filename or data_directory}: {error.strerror}") from error

    @property
    def sample_count(self) -> int:
        return self.segments[-1].total_sample_count if self.segments and self.progress.has_files else 0

    def read_commits(self) -> None:
        """Apply what was committed since the last call. A deleted or invalidated index is empty."""
        try:
            with (self.directory / CATALOG_FILE).open("rb") as stream:
                generation = stream.read(GENERATION_BYTES)
                if generation != self.generation or stream.seek(0, os.SEEK_END) < self.committed_bytes:
                    self._begin_generation(generation)
                stream.seek(self.committed_bytes)
                data = stream.read()
        except FileNotFoundError:
            generation = b""
        if len(generation) < GENERATION_BYTES or self._get_invalidation_path(generation).exists():
            self._begin_generation(b"")
            return
        for commit, size in decode_commits(data):
            self.files.update(commit.files)
            self.segments.extend(commit.segments)
            self.hash_files = commit.hash_files
            self.progress = commit.progress
            self.committed_bytes += size

    def invalidate_generation(self, generation: bytes) -> None:
        """Have the next writer rebuild the index, unless generation has already been replaced."""
        with contextlib.suppress(FileNotFoundError):
            self._get_invalidation_path(generation).touch()

    def _get_invalidation_path(self, generation: bytes) -> Path:
        return self.directory / f"invalid-{generation.hex()}"

    def _begin_generation(self, generation: bytes) -> None:
        self.generation = generation
        self.committed_bytes = GENERATION_BYTES
        self.files = {}
        self.segments = []
        self.hash_files = []
        self.progress = Progress()


def read_signature(path: Path | bytes) -> Signature:
    status = os.stat(path)
    return Signature(status.st_size, status.st_mtime_ns, status.st_ctime_ns)

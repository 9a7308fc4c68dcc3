"""The committed state of an index. Reading it needs no lock."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import compute_sha256
from guildhall.config import DialectSetting
from guildhall.data.formats import select_dialect
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import (
    CATALOG_FILE,
    GENERATION_BYTES,
    READER_VERSION,
    FileState,
    Progress,
    Segment,
    Signature,
    check_index_version,
    decode_commits,
)

INDEX_PREFIX = "index-"
# Of an index that a command builds for itself.
TEMPORARY_INDEX_PREFIX = "temporary-index-"
# An empty file in an index whose copied blocks were erased. Only verification can use that index.
ERASED_TEXT_MARKER = "text-erased"
# With a digest of a node's name, an empty file in the index that this node has claimed.
_OWNER_PREFIX = "node-"


class Catalog:
    """Within a generation, files and segments only grow. A new generation gets new containers."""

    # Empty if there is no usable index.
    generation: bytes
    committed_bytes: int
    files: dict[int, FileState]
    segments: list[Segment]
    hash_files: list[str]
    progress: Progress

    def __init__(
        self,
        paths: Sequence[Path],
        spec: ModelSpec,
        data_directory: Path,
        *,
        dialect: DialectSetting = "auto",
        name: str = "",
        node_id: str = "",
        is_read_only: bool = False,
    ) -> None:
        """name selects a subdirectory of data_directory other than node_id's. Opening writes nothing."""
        if not paths:
            raise InvalidInputError("paths is empty; expected one or more files, directories or patterns")
        self.paths = paths
        self.dialect = dialect
        self.spec = spec
        self.is_read_only = is_read_only
        self._node_id = node_id
        encoding = spec.tasks, load_tokenizer(spec).digest, spec.vocabulary_size, spec.sequence_length
        self.encoding = msgspec.json.encode(encoding)
        # The first path separates nodes that share data_directory, and further paths can be added.
        digest = compute_sha256(self.encoding + os.fsencode(paths[0].absolute()))
        self.directory = data_directory / (name or INDEX_PREFIX + digest[:16])
        try:
            if node_id and not name:
                self.directory = _find_node_directory(self.directory, node_id)
            check_index_version(self.directory)
            self._begin_generation(b"")
            self.read_commits()
        except OSError as error:
            raise InvalidInputError(f"{error.filename or data_directory}: {error.strerror}") from error

    @property
    def sample_count(self) -> int:
        return self.segments[-1].total_sample_count if self.segments and self.progress.has_files else 0

    @property
    def source_digest(self) -> str:
        """See NodeDataChanged. Empty until the index is complete."""
        if not (self.sample_count and self.progress.is_complete):
            return ""
        source_hash = self.segments[-1].total_source_hash
        return "" if source_hash is None else compute_sha256(b"source %d" % source_hash)

    @property
    def is_outdated(self) -> bool:
        """Whether rows were read under another dialect, or by an earlier reader, so none may train."""
        return any(each.reader_version < READER_VERSION for each in self.segments) or any(
            state.dialect != select_dialect(Path(os.fsdecode(state.path)), self.dialect)
            for state in self.files.values()
            if state.layout and state.layout.format != "text"
        )

    @property
    def is_text_erased(self) -> bool:
        return (self.directory / ERASED_TEXT_MARKER).exists()

    @property
    def has_copied_text(self) -> bool:
        return any(segment.is_copied for segment in self.segments) and not self.is_text_erased

    def create_directory(self) -> None:
        """Create the directory unless it exists, and claim it for node_id."""
        # The index reveals the text, so only the owner may read it.
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if self._node_id:
            (self.directory / _get_owner_marker(self._node_id)).touch()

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
        if not self.is_read_only:
            with contextlib.suppress(OSError):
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


def _get_owner_marker(node_id: str) -> str:
    return _OWNER_PREFIX + compute_sha256(node_id.encode())[:16]


def _find_node_directory(directory: Path, node_id: str) -> Path:
    """Return directory, unless another node with the same first path has claimed it."""
    marker = _get_owner_marker(node_id)
    separate_directory = directory.with_name(f"{directory.name}-{marker}")
    has_other_owner = any(path.name != marker for path in directory.glob(f"{_OWNER_PREFIX}*"))
    return separate_directory if has_other_owner or separate_directory.exists() else directory


def read_signature(path: Path | bytes) -> Signature:
    status = os.stat(path)
    return Signature(status.st_size, status.st_mtime_ns, status.st_ctime_ns)

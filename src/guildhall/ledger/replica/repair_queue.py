"""What a replica has found missing or damaged."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field

from guildhall.ledger.store.layout import BlobKind, get_segment_index, get_segment_versions


@dataclass
class RepairQueue:
    """Any thread may add. The sets are bounded by the number of stored objects."""

    # Sealed segments whose records and snapshot must be verified, and restored if that fails.
    damaged_segments: set[int] = field(default_factory=set)
    # Segments whose records are verified, and whose snapshot must be rebuilt from them.
    damaged_snapshots: set[int] = field(default_factory=set)
    # Segments in which a file may be absent.
    incomplete_segments: set[int] = field(default_factory=set)
    # The first model version of each range that was added to those since repair_blobs last began.
    incomplete_versions: set[int] = field(default_factory=set)
    # Blobs to verify again, by model version and kind. A corrupt file stays until a copy replaces it.
    damaged_blobs: set[tuple[int, BlobKind]] = field(default_factory=set)
    unverified_assets: set[str] = field(default_factory=set)
    # Assets that every peer lacked too. Only the event loop changes this set, and pending_count omits it.
    lost_assets: set[str] = field(default_factory=set)
    # For each repair that has left the sets and is in progress, the first model version that it can concern.
    active_versions: list[int] = field(default_factory=list)

    @property
    def pending_count(self) -> int:
        segments = self.damaged_segments | self.damaged_snapshots | self.incomplete_segments
        return len(segments) + len(self.unverified_assets - self.lost_assets) + len(self.active_versions)

    def find_complete_version(self, committed_version: int) -> int:
        """Return the model version up to which no repair is pending, or -1."""
        if self.damaged_segments or self.damaged_snapshots or self.unverified_assets - self.lost_assets:
            return -1
        return min([committed_version + 1, *self.incomplete_versions.copy(), *self.active_versions]) - 1

    @contextlib.contextmanager
    def track_repair(self, first_version: int) -> Iterator[None]:
        """Only the event loop calls this."""
        self.active_versions.append(first_version)
        try:
            yield
        finally:
            self.active_versions.remove(first_version)

    def add_versions(self, first_version: int, last_version: int) -> None:
        """Schedule a check of the files of the model versions from first_version to last_version."""
        segments = range(get_segment_index(first_version), get_segment_index(last_version) + 1)
        # In this order, so that a pass which takes the version also checks its segments.
        self.incomplete_segments.update(segments)
        self.incomplete_versions.add(first_version)

    def add_segment(self, segment_index: int) -> None:
        versions = get_segment_versions(segment_index)
        self.add_versions(versions[0], versions[-1])

    def add_blob(self, model_version: int, kind: BlobKind) -> None:
        self.damaged_blobs.add((model_version, kind))
        self.add_versions(model_version, model_version)

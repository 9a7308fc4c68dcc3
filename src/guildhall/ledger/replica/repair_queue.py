"""What a replica has found missing or damaged."""

from dataclasses import dataclass, field

from guildhall.ledger.store.layout import BlobKind, get_segment_index


@dataclass
class RepairQueue:
    """Any thread may add. The sets are bounded by the number of stored objects."""

    # Sealed segments whose records and snapshot must be verified, and restored if that fails.
    damaged_segments: set[int] = field(default_factory=set)
    # Segments whose records are verified, and whose snapshot must be rebuilt from them.
    damaged_snapshots: set[int] = field(default_factory=set)
    # Segments in which a file may be absent.
    incomplete_segments: set[int] = field(default_factory=set)
    # Blobs to verify again, by model version and kind. A corrupt file stays until a copy replaces it.
    damaged_blobs: set[tuple[int, BlobKind]] = field(default_factory=set)
    unverified_assets: set[str] = field(default_factory=set)
    # Assets that every peer lacked too. Only the event loop changes this set, and pending_count omits it.
    lost_assets: set[str] = field(default_factory=set)
    # Repairs that have left the sets and are in progress.
    active_count: int = 0

    @property
    def pending_count(self) -> int:
        segments = self.damaged_segments | self.damaged_snapshots | self.incomplete_segments
        return len(segments) + len(self.unverified_assets - self.lost_assets) + self.active_count

    def add_versions(self, first_version: int, last_version: int) -> None:
        """Schedule a check of the files of the model versions from first_version to last_version."""
        segments = range(get_segment_index(first_version), get_segment_index(last_version) + 1)
        self.incomplete_segments.update(segments)

    def add_blob(self, model_version: int, kind: BlobKind) -> None:
        self.damaged_blobs.add((model_version, kind))
        self.add_versions(model_version, model_version)

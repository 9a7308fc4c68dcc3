"""A lower bound on the ledger's committed log, stored outside the etcd directory.

It survives the loss, corruption or rollback of that directory, and then shows whether a recovery would lose
entries. An outdated, absent or damaged file only weakens the bound, so the file is never synchronized.
"""

from pathlib import Path

from msgspec import Struct

from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.checksums import overwrite_checksummed_file, remove_checksum
from guildhall.ledger.etcd.generations import LogPosition, split_cluster_id

COMMIT_POSITION_FILE_NAME = "commit-position.v1"


class CommitPosition(Struct, frozen=True):
    """The generation with cluster_id has committed its first entry, and all entries up to index."""

    cluster_id: int
    index: int

    def is_missing_from(self, position: LogPosition) -> bool:
        """Return whether the log that ends at position is of the same ledger and lacks a committed entry."""
        ledger_id, generation = split_cluster_id(self.cluster_id)
        is_behind = position.generation < generation or position.index < self.index
        return position.ledger_id == ledger_id and is_behind

    def is_lost_in_generation(self, cluster_id: int, seed_position: LogPosition) -> bool:
        """Return whether cluster_id is a later generation that was seeded without a committed entry."""
        return cluster_id > self.cluster_id and self.is_missing_from(seed_position)


def read_commit_position(data_directory: Path) -> CommitPosition | None:
    path = data_directory / COMMIT_POSITION_FILE_NAME
    try:
        return CommitPosition(*map(int, remove_checksum(path.name, path.read_bytes()).split()))
    except (OSError, IntegrityError):
        return None


def write_commit_position(data_directory: Path, position: CommitPosition) -> None:
    content = b"%020d %020d" % (position.cluster_id, position.index)
    overwrite_checksummed_file(data_directory / COMMIT_POSITION_FILE_NAME, content)

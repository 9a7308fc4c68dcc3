"""A lower bound on the ledger's committed log, stored outside the etcd directory.

It survives the loss, corruption or rollback of that directory, and then shows whether a recovery would lose
entries. An outdated, absent or damaged file only weakens the bound, so the file is never synchronized.
"""

from pathlib import Path

import msgspec
from msgspec import Struct

from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.client.checksums import overwrite_checksummed_file, remove_checksum
from guildhall.ledger.etcd.supervisor.generations import LogPosition, split_cluster_id

COMMIT_POSITION_FILE_NAME = "commit-position.v1"
_CONTENT_BYTES = 256


class GenerationOrigin(Struct, frozen=True):
    """The recovery round that started a generation. After a rollback, two rounds can choose one number."""

    seed_position: LogPosition
    # The CRC-32 of the round's nonce.
    round_digest: int


class CommitPosition(Struct, frozen=True):
    """The generation with cluster_id has committed its first entry, and all entries up to index."""

    cluster_id: int
    index: int
    origin: GenerationOrigin

    def is_missing_from(self, position: LogPosition) -> bool:
        """Return whether the log that ends at position is of the same ledger and lacks a committed entry."""
        ledger_id, generation = split_cluster_id(self.cluster_id)
        is_behind = position.generation < generation or position.index < self.index
        return position.ledger_id == ledger_id and is_behind

    def is_lost_in_generation(self, cluster_id: int, origin: GenerationOrigin) -> bool:
        """Return whether cluster_id is an equal or later generation that lacks a committed entry."""
        if cluster_id == self.cluster_id:
            return origin != self.origin
        return cluster_id > self.cluster_id and self.is_missing_from(origin.seed_position)


def read_commit_position(data_directory: Path) -> CommitPosition | None:
    path = data_directory / COMMIT_POSITION_FILE_NAME
    try:
        return msgspec.json.decode(remove_checksum(path.name, path.read_bytes()), type=CommitPosition)
    except (OSError, IntegrityError, msgspec.DecodeError):
        return None


def write_commit_position(data_directory: Path, position: CommitPosition) -> None:
    content = msgspec.json.encode(position).ljust(_CONTENT_BYTES)
    overwrite_checksummed_file(data_directory / COMMIT_POSITION_FILE_NAME, content)

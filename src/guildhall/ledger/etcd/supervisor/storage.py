"""A supervisor's files: the bootstrap, one data directory per member, the promise and the configuration."""

import errno
import logging
import shutil
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec

from guildhall.config.cluster import ClusterConfiguration
from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.client.checksums import append_checksum, remove_checksum
from guildhall.ledger.etcd.log_files.raft_log import (
    SNAPSHOT_PATH,
    RaftLog,
    create_bootstrap_log,
    read_log,
    write_log,
)
from guildhall.ledger.etcd.log_files.wal import SEGMENT_BYTES
from guildhall.ledger.etcd.supervisor.bootstrap import (
    BOOTSTRAP_FILE_NAME,
    CONFIGURATION_FILE_NAME,
    LedgerIdentity,
    read_bootstrap,
    write_identity,
)
from guildhall.ledger.etcd.supervisor.promise import ETCD_DIRECTORY_NAME, read_promise, write_promise
from guildhall.system.durable_files import create_directory, sync_directory, write_file_atomically
from guildhall.system.limits import is_limit_error

MEMBER_PREFIX = "member-"
# Exists from the time at which the ledger lists a replica without a vote until its first member serves.
NEW_REPLICA_FILE_NAME = "new-replica"
# etcd preallocates two log segments; the third allows for the database.
MIN_FREE_BYTES = 3 * SEGMENT_BYTES

logger = logging.getLogger(__name__)


class MemberStorage:
    """All methods block on the disk and must not run concurrently.

    The replica's log is in the newest member directory whose log includes that member's own admission: the
    admission follows every committed entry that the replica's earlier members acknowledged.
    """

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._directory = data_directory / ETCD_DIRECTORY_NAME
        # Member directories are built and deleted under this name, so that none is ever seen incomplete.
        self._scratch_directory = self._directory / "scratch"

    def read_log(self) -> RaftLog | None:
        """Return the replica's log, or None if it is absent or corrupt. etcd must not be running."""
        return self._find_log()[1]

    def read_promise(self) -> int:
        return read_promise(self._data_directory)

    def read_configuration(self) -> ClusterConfiguration | None:
        """Return None if the file is absent or corrupt."""
        try:
            content = (self._directory / CONFIGURATION_FILE_NAME).read_bytes()
            return msgspec.json.decode(
                remove_checksum(CONFIGURATION_FILE_NAME, content), type=ClusterConfiguration
            )
        except (OSError, IntegrityError) as error:
            if is_limit_error(error):
                raise
            return None

    def write_configuration(self, configuration: ClusterConfiguration) -> None:
        """Durably store configuration, unless the file has a later one."""
        if not ((stored := self.read_configuration()) and stored.supersedes(configuration)):
            content = append_checksum(CONFIGURATION_FILE_NAME, msgspec.json.encode(configuration))
            create_directory(self._directory, 0o700)
            write_file_atomically(self._directory / CONFIGURATION_FILE_NAME, content)

    def mark_as_new(self) -> None:
        """Record that no vote of this replica counts yet, so that a missing log is no damage."""
        write_file_atomically(self._directory / NEW_REPLICA_FILE_NAME, b"")

    def is_new(self) -> bool:
        return (self._directory / NEW_REPLICA_FILE_NAME).exists() and self._find_log() == (None, None)

    def assign_ledger_id(self, ledger_id: int) -> None:
        """Durably make the bootstrap part of the ledger with ledger_id."""
        write_identity(self._directory / BOOTSTRAP_FILE_NAME, LedgerIdentity(ledger_id, int(time.time())))

    def prepare_generation(self, generation: int) -> None:
        """Durably promise generation and delete superseded data. Raises OSError if no new member fits."""
        create_directory(self._directory, 0o700)
        self.remove_scratch_directory()
        if len(sources := self._list_sources()) > 1:
            source, log = self._find_log()
            # Data older than an unreadable source is kept until a new member is confirmed.
            candidates = sources[: sources.index(source)] if source and not log else sources
            self._remove_sources(path for path in candidates if path != source)
        write_promise(self._data_directory, generation)
        if (free_bytes := shutil.disk_usage(self._directory).free) < MIN_FREE_BYTES:
            raise OSError(
                errno.ENOSPC, f"{self._directory} has free_bytes={free_bytes}; etcd needs {MIN_FREE_BYTES}"
            )

    def create_scratch_directory(self, log: RaftLog) -> Path:
        self.remove_scratch_directory()
        write_log(self._scratch_directory, log)
        return self._scratch_directory

    def remove_scratch_directory(self) -> None:
        if self._scratch_directory.exists():
            shutil.rmtree(self._scratch_directory)

    def create_member_directory(self, log: RaftLog) -> Path:
        numbers = [int(path.name.removeprefix(MEMBER_PREFIX)) for path in self._list_member_directories()]
        member_directory = self._directory / f"{MEMBER_PREFIX}{max(numbers, default=0) + 1:08d}"
        self.create_scratch_directory(log).rename(member_directory)
        sync_directory(self._directory)
        return member_directory

    def confirm_member(self, member_directory: Path) -> None:
        """Delete the older data. Call this once the member in member_directory has applied a new entry."""
        # etcd does not synchronize this directory after it stores a snapshot.
        sync_directory(member_directory / SNAPSHOT_PATH)
        (self._directory / NEW_REPLICA_FILE_NAME).unlink(missing_ok=True)
        self._remove_sources(path for path in self._list_sources() if path != member_directory)

    def _list_member_directories(self) -> list[Path]:
        return sorted(self._directory.glob(MEMBER_PREFIX + "[0-9]" * 8), reverse=True)

    def _list_sources(self) -> list[Path]:
        """Return the paths that can hold a log, newest first."""
        return [*self._list_member_directories(), *self._directory.glob(BOOTSTRAP_FILE_NAME)]

    def _find_log(self) -> tuple[Path | None, RaftLog | None]:
        for source in self._list_sources():
            try:
                if source.name == BOOTSTRAP_FILE_NAME:
                    return source, create_bootstrap_log(read_bootstrap(source))
                log = read_log(source)
            except (IntegrityError, OSError) as error:
                if is_limit_error(error):
                    raise
                logger.error("the etcd data in %s is unusable: %s", source, error)
                return source, None
            if log.includes_own_admission():
                return source, log
        return None, None

    def _remove_sources(self, sources: Iterable[Path]) -> None:
        for source in sources:
            if source.is_dir():
                source.rename(self._scratch_directory)
                sync_directory(self._directory)
                self.remove_scratch_directory()
            else:
                source.unlink()

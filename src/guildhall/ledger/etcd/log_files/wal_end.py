"""A lower bound on the durable length of a member's log, stored beside that log.

etcd's log ends where zeros begin, so without the bound, zeroed final records would leave a shorter log.
An outdated, absent or damaged file only weakens the bound, so its content is never synchronized.
The file exists from the directory's creation on, unless a release before 0.4.0 created the directory.
"""

import contextlib
import os
from pathlib import Path

from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.client.checksums import overwrite_checksummed_file, remove_checksum
from guildhall.ledger.etcd.log_files.wal import (
    FRAME_HEADER,
    WAL_PATH,
    WalOffset,
    decode_frame_header,
    decode_record,
)
from guildhall.system.durable_files import sync_directory

WAL_END_FILE_NAME = "wal-end.v1"


def read_wal_end(member_directory: Path) -> WalOffset:
    try:
        content = remove_checksum(WAL_END_FILE_NAME, (member_directory / WAL_END_FILE_NAME).read_bytes())
    except (FileNotFoundError, IntegrityError):
        return WalOffset()
    segment_name, offset = content.decode().split()
    return WalOffset(segment_name, int(offset))


def write_wal_end(member_directory: Path, end: WalOffset) -> None:
    """The log must be durable up to end."""
    content = f"{end.segment_name} {end.offset:020d}".encode()
    overwrite_checksummed_file(member_directory / WAL_END_FILE_NAME, content)


class WalEndRecorder:
    """Follows the log of the member in member_directory, which may be running."""

    def __init__(self, member_directory: Path) -> None:
        self._member_directory = member_directory
        self._end = WalOffset()
        self._checksum: int | None = None

    def record_end(self) -> None:
        """Synchronize the complete records, and store their end. Blocks on the disk."""
        path = max((self._member_directory / WAL_PATH).glob("*.wal"), default=None)
        if path is None:
            return
        offset, checksum = self._end.offset, self._checksum
        if path.name != self._end.segment_name:
            sync_directory(path.parent)
            offset, checksum = 0, None
        with path.open("rb") as file:
            file.seek(offset)
            # etcd may be in the middle of a write.
            with contextlib.suppress(IntegrityError):
                while size := decode_frame_header(file.read(FRAME_HEADER.size)):
                    _, _, checksum = decode_record(file.read(size), checksum)
                    offset = file.seek(-size % FRAME_HEADER.size, os.SEEK_CUR)
            if (end := WalOffset(path.name, offset)) > self._end:
                os.fdatasync(file.fileno())
                write_wal_end(self._member_directory, end)
                self._end, self._checksum = end, checksum

"""Reads the Raft log of a stopped etcd member, and writes the data directory of a new one.

Integer keys and arguments are field numbers of the etcd message that the adjacent comment names.
"""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import NamedTuple

import google_crc32c
import msgspec

from guildhall.config import ReplicaEndpoint
from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.client.checksums import append_checksum
from guildhall.ledger.etcd.log_files.protobuf import Fields, encode_fields
from guildhall.ledger.etcd.log_files.wal import WAL_PATH, RecordType, WalReader, write_records
from guildhall.ledger.etcd.log_files.wal_end import WAL_END_FILE_NAME, read_wal_end, write_wal_end
from guildhall.ledger.etcd.supervisor.bootstrap import Bootstrap
from guildhall.ledger.etcd.supervisor.generations import (
    LogPosition,
    create_cluster_id,
    create_first_members,
    get_first_term,
    split_cluster_id,
)
from guildhall.system.durable_files import (
    PRIVATE_FILE_MODE,
    create_directory,
    sync_directory,
    write_file_atomically,
)

SNAPSHOT_PATH = Path("member/snap")
_NORMAL_ENTRY, _MEMBERSHIP_ENTRY = 0, 1
_ADD_MEMBER, _REMOVE_MEMBER = 0, 1


class Entry(NamedTuple):
    entry_type: int
    term: int
    data: bytes


@dataclass
class RaftLog:
    """The state of one member: a snapshot, and the entries that follow it. Empty by default."""

    cluster_id: int = 0
    member_id: int = 0
    snapshot_index: int = 0
    snapshot_term: int = 0
    snapshot_member_ids: frozenset[int] = frozenset()
    snapshot_files: tuple[Path, ...] = ()
    # By index, in ascending order.
    entries: dict[int, Entry] = field(default_factory=dict)
    # These describe the files that the log was read from; see Report.
    is_torn: bool = field(default=False, compare=False)
    is_from_earlier_release: bool = field(default=False, compare=False)
    bootstrap_digest: int | None = field(default=None, compare=False)

    @property
    def position(self) -> LogPosition:
        index = next(reversed(self.entries), self.snapshot_index)
        term = self.entries[index].term if self.entries else self.snapshot_term
        return LogPosition(term, index, ledger_id=split_cluster_id(self.cluster_id)[0])

    def get_last_indexes(self) -> dict[int, int]:
        """Return the last index in each term since the snapshot."""
        last_indexes = {entry.term: index for index, entry in self.entries.items()}
        return {self.snapshot_term: self.snapshot_index} | last_indexes

    def includes_own_admission(self) -> bool:
        return self.member_id in self.snapshot_member_ids | self._get_changed_ids(_ADD_MEMBER)

    def get_member_ids(self) -> frozenset[int]:
        """Return the members after all entries are applied, committed or not."""
        admitted_ids = self.snapshot_member_ids | self._get_changed_ids(_ADD_MEMBER)
        return admitted_ids - self._get_changed_ids(_REMOVE_MEMBER)

    def _get_changed_ids(self, change_type: int) -> set[int]:
        entries = (entry for entry in self.entries.values() if entry.entry_type == _MEMBERSHIP_ENTRY)
        changes = (Fields(entry.data) for entry in entries)  # raftpb.ConfChange
        return {change.get_integer(3) for change in changes if change.get_integer(2) == change_type}


def create_bootstrap_log(bootstrap: Bootstrap) -> RaftLog:
    """Return a log of generation 0 that has no members and writes the initial keys."""
    entries = {}
    for index, (key, value) in enumerate(bootstrap.create_key_values().items(), start=1):
        put = encode_fields({1: key.encode(), 2: append_checksum(key, value)})  # PutRequest
        request = encode_fields({4: put, 100: encode_fields({1: index})})  # InternalRaftRequest
        entries[index] = Entry(_NORMAL_ENTRY, get_first_term(0), request)
    return RaftLog(
        create_cluster_id(bootstrap.ledger_id, 0), entries=entries, bootstrap_digest=bootstrap.digest
    )


def create_seed_log(
    log: RaftLog, cluster_id: int, member_id: int, replicas: Sequence[ReplicaEndpoint]
) -> RaftLog:
    """Return the first log of cluster_id: log, followed by a change to one new member per replica."""
    if not log.get_member_ids():
        # A bootstrap has no members for replace_members to remove last, so it gets some that never run.
        log = replace_members(log, log.cluster_id, member_id, create_first_members(log.cluster_id, replicas))
    return replace_members(log, cluster_id, member_id, create_first_members(cluster_id, replicas))


def replace_members(log: RaftLog, cluster_id: int, member_id: int, peer_urls: Mapping[int, str]) -> RaftLog:
    """Return log for member_id of cluster_id, extended so that the members are the keys of peer_urls.

    Additions precede removals, so that no prefix lets a minority of the new members form a quorum.
    """
    changes = [
        (_ADD_MEMBER, new_id, msgspec.json.encode({"id": new_id, "peerURLs": [url]}))
        for new_id, url in peer_urls.items()
    ]
    changes += [(_REMOVE_MEMBER, old_id, b"") for old_id in sorted(log.get_member_ids())]
    term = get_first_term(split_cluster_id(cluster_id)[1])
    entries = dict(log.entries)
    for index, (change_type, changed_id, context) in enumerate(changes, start=log.position.index + 1):
        change = encode_fields({2: change_type, 3: changed_id, 4: context})  # raftpb.ConfChange
        entries[index] = Entry(_MEMBERSHIP_ENTRY, term, change)
    return replace(log, cluster_id=cluster_id, member_id=member_id, entries=entries)


def write_log(member_directory: Path, log: RaftLog) -> None:
    """Durably create an etcd data directory in which every entry of log is committed.

    `etcd --force-new-cluster` instead discards the entries above the locally known commit index, which can
    include acknowledged writes.
    """
    for directory in (*reversed(SNAPSHOT_PATH.parents), SNAPSHOT_PATH):
        create_directory(member_directory / directory, 0o700)
    for path in log.snapshot_files:
        write_file_atomically(
            member_directory / SNAPSHOT_PATH / path.name, path.read_bytes(), PRIVATE_FILE_MODE
        )
    write_wal_end(member_directory, write_records(member_directory / WAL_PATH, _encode_records(log)))
    sync_directory(member_directory)


def _encode_records(log: RaftLog) -> Iterable[tuple[RecordType, bytes]]:
    yield RecordType.METADATA, encode_fields({1: log.member_id, 2: log.cluster_id})  # Metadata
    yield RecordType.SNAPSHOT, encode_fields({1: log.snapshot_index, 2: log.snapshot_term})  # walpb.Snapshot
    for index, (entry_type, term, data) in log.entries.items():
        yield RecordType.ENTRY, encode_fields({1: entry_type, 2: term, 3: index, 4: data})  # raftpb.Entry
    yield RecordType.HARD_STATE, encode_fields({1: log.position.term, 3: log.position.index})  # HardState


def read_log(member_directory: Path) -> RaftLog:
    """Read the data directory of a stopped member. Raises IntegrityError if it is corrupt or incomplete."""
    wal = WalReader(member_directory / WAL_PATH, read_wal_end(member_directory))
    metadata = wal.read_message(RecordType.METADATA)
    log = RaftLog(cluster_id=metadata.get_integer(2), member_id=metadata.get_integer(1))
    for record_type, data in wal.read_records(_find_first_needed_record(wal)):
        if record_type == RecordType.ENTRY:
            _append_entry(log, Fields(data))
        elif record_type == RecordType.SNAPSHOT:
            _install_snapshot(log, Fields(data))
    log.is_torn = wal.is_torn
    log.is_from_earlier_release = not (member_directory / WAL_END_FILE_NAME).exists()
    expected_indexes = range(log.snapshot_index + 1, log.snapshot_index + 1 + len(log.entries))
    if not log.member_id or list(log.entries) != list(expected_indexes):
        raise IntegrityError(
            f"{member_directory} lacks log records after snapshot_index={log.snapshot_index}"
        )
    if log.snapshot_index:
        _load_snapshot(log, member_directory / SNAPSHOT_PATH)
    return log


def is_publication_in_snapshot(member_directory: Path, member_id: int) -> bool:
    """Return whether a snapshot covers the entry with which the member published its attributes."""
    key = b"/0/members/%x/attributes" % member_id
    return any(key in path.read_bytes() for path in (member_directory / SNAPSHOT_PATH).glob("*.snap"))


def _find_first_needed_record(wal: WalReader) -> int:
    """Skip the entries that the second-to-last snapshot covers. The last snapshot record may be torn."""
    for snapshot_number in itertools.islice(wal.find_records(RecordType.SNAPSHOT), 1, 2):
        snapshot_index = wal.read_message(RecordType.SNAPSHOT, snapshot_number).get_integer(1)
        for number in wal.find_records(RecordType.ENTRY, end_number=snapshot_number):
            if wal.read_message(RecordType.ENTRY, number).get_integer(3) == snapshot_index > 0:
                return number
    return 0


def _append_entry(log: RaftLog, entry: Fields) -> None:
    index = entry.get_integer(3)  # raftpb.Entry
    # A new leader overwrites a conflicting suffix.
    while log.entries and next(reversed(log.entries)) >= index:
        log.entries.popitem()
    if index > log.snapshot_index:
        log.entries[index] = Entry(entry.get_integer(1), entry.get_integer(2), entry.get_bytes(4))


def _install_snapshot(log: RaftLog, snapshot: Fields) -> None:
    snapshot_index, term = snapshot.get_integer(1), snapshot.get_integer(2)  # walpb.Snapshot
    if snapshot_index > log.snapshot_index:
        if snapshot_index in log.entries and log.entries[snapshot_index].term != term:
            log.entries.clear()
        log.entries = {index: entry for index, entry in log.entries.items() if index > snapshot_index}
        log.snapshot_index, log.snapshot_term = snapshot_index, term


def _load_snapshot(log: RaftLog, directory: Path) -> None:
    path = directory / f"{log.snapshot_term:016x}-{log.snapshot_index:016x}.snap"
    if not (path.is_file() and (directory / "db").is_file()):
        raise IntegrityError(f"{directory} lacks {path.name} or db")
    envelope = Fields(path.read_bytes())  # snappb.Snapshot
    if not envelope.get_bytes(2) or google_crc32c.value(envelope.get_bytes(2)) != envelope.get_integer(1):
        raise IntegrityError(f"{path} is corrupt: checksum mismatch")
    membership = envelope.get_message(2).get_message(2).get_message(1)  # raftpb.ConfState
    log.snapshot_member_ids = frozenset(membership.get_integers(1))
    # The last file exists while a database received from the leader has not yet replaced db.
    log.snapshot_files = (path, directory / "db", *directory.glob(f"{log.snapshot_index:016x}.snap.db"))

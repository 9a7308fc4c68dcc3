import pytest
from hypothesis import given
from hypothesis import strategies as st

from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.log_files import wal
from guildhall.ledger.etcd.log_files.protobuf import Fields, encode_fields
from guildhall.ledger.etcd.log_files.raft_log import (
    WAL_PATH,
    create_bootstrap_log,
    create_seed_log,
    read_log,
    write_log,
)
from guildhall.ledger.etcd.log_files.wal import SECTOR_BYTES, RecordType, write_records
from guildhall.ledger.etcd.supervisor.bootstrap import Bootstrap
from guildhall.ledger.etcd.supervisor.generations import create_cluster_id, create_first_members
from tests.support.etcd_simulation import create_topology


@pytest.fixture(autouse=True)
def use_small_segments(monkeypatch):
    monkeypatch.setattr(wal, "SEGMENT_BYTES", 1 << 16)


def create_entry(term, index, data=b"data"):
    return RecordType.ENTRY, encode_fields({1: 0, 2: term, 3: index, 4: data})


def write_segment(directory, *records):
    write_records(directory / WAL_PATH, [(RecordType.METADATA, encode_fields({1: 1, 2: 1})), *records])
    return next((directory / WAL_PATH).iterdir())


@given(st.integers(0, 2**64 - 1), st.binary(max_size=300))
def test_protobuf_fields_round_trip(integer, data):
    fields = Fields(encode_fields({1: integer, 100: data}))
    assert (fields.get_integer(1), fields.get_bytes(100), fields.get_integer(2)) == (integer, data, 0)


def test_seed_log_round_trips_and_has_only_the_new_members(tmp_path):
    replicas = create_topology(3).replicas
    log = create_bootstrap_log(Bootstrap({"key": b"value"}))
    for generation in (1, 4):
        cluster_id = create_cluster_id(log.position.ledger_id, generation)
        member_ids = set(create_first_members(cluster_id, replicas))
        log = create_seed_log(log, cluster_id, min(member_ids), replicas)
        write_log(tmp_path / str(generation), log)
        assert read_log(tmp_path / str(generation)) == log
        assert (log.position.generation, log.get_member_ids()) == (generation, member_ids)


def test_later_term_overwrites_the_conflicting_suffix(tmp_path):
    write_segment(tmp_path, create_entry(1, 1), create_entry(1, 2), create_entry(1, 3), create_entry(2, 2))
    assert {index: entry.term for index, entry in read_log(tmp_path).entries.items()} == {1: 1, 2: 2}


def test_torn_final_write_ends_the_log(tmp_path):
    path = write_segment(tmp_path, create_entry(1, 1), create_entry(1, 2, b"x" * 2000), create_entry(1, 3))
    content = path.read_bytes()
    unwritten_sector = content[:SECTOR_BYTES] + bytes(SECTOR_BYTES) + content[2 * SECTOR_BYTES :]
    for torn_content in (unwritten_sector, content[:1024].ljust(len(content), b"\0")):
        path.write_bytes(torn_content)
        assert read_log(tmp_path).position.index == 1
        assert read_log(tmp_path).is_torn


def test_changed_entry_is_corruption(tmp_path):
    path = write_segment(tmp_path, create_entry(1, 1, b"first"), create_entry(1, 2))
    path.write_bytes(path.read_bytes().replace(b"first", b"First"))
    with pytest.raises(IntegrityError, match="checksum mismatch"):
        read_log(tmp_path)


@pytest.mark.parametrize(
    "record",
    [create_entry(1, 2), (RecordType.SNAPSHOT, encode_fields({1: 9, 2: 1}))],
    ids=["entry", "snapshot"],
)
def test_missing_entry_or_snapshot_is_corruption(tmp_path, record):
    write_segment(tmp_path, record)
    with pytest.raises(IntegrityError, match="lacks"):
        read_log(tmp_path)

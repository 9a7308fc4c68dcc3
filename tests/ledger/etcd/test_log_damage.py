"""Flips, zeroes and truncates every region of etcd's files. A log is read whole, or counts as corrupt."""

import asyncio
import contextlib
import os
import random
import shutil

import pytest

from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.log_files import wal
from guildhall.ledger.etcd.log_files.protobuf import encode_fields
from guildhall.ledger.etcd.log_files.raft_log import SNAPSHOT_PATH, read_log
from guildhall.ledger.etcd.log_files.wal import SECTOR_BYTES, WAL_PATH, RecordType, write_records
from guildhall.ledger.etcd.log_files.wal_end import WAL_END_FILE_NAME, WalEndRecorder, read_wal_end
from guildhall.ledger.etcd.supervisor.bootstrap import write_bootstrap
from guildhall.ledger.etcd.supervisor.generations import get_first_term
from guildhall.ledger.etcd.supervisor.process import SNAPSHOT_ENTRY_COUNT
from guildhall.ledger.etcd.supervisor.storage import MemberStorage
from guildhall.ledger.keyspace.transactions import Get, Put
from tests.support.etcd import with_etcd_cluster
from tests.support.waiting import wait_until_async

SMALL_SEGMENT_BYTES = 1 << 13
TERM = get_first_term(1)


@pytest.fixture
def small_segments(monkeypatch):
    monkeypatch.setattr(wal, "SEGMENT_BYTES", SMALL_SEGMENT_BYTES)


def flip_bit(content, offset, bit):
    return content[:offset] + bytes([content[offset] ^ 1 << bit]) + content[offset + 1 :]


def zero_bytes(content, offset, byte_count):
    return (content[:offset] + bytes(byte_count) + content[offset + byte_count :])[: len(content)]


def generate_damage(content, offsets):
    for offset in offsets:
        yield from (flip_bit(content, offset, bit) for bit in range(8))
        yield from (zero_bytes(content, offset, count) for count in (1, 8, SECTOR_BYTES, 4096, len(content)))
        yield content[:offset]


def overwrite_file(path, content):
    """Unlike write_bytes, this does not make the file system flush the file."""
    with path.open("r+b") as file:
        file.write(content)
        file.truncate()


def assert_whole_or_corrupt(directory, path, damaged_contents):
    expected, content = read_log(directory), path.read_bytes()
    for damaged_content in damaged_contents:
        overwrite_file(path, damaged_content)
        with contextlib.suppress(IntegrityError):
            assert read_log(directory) == expected
    overwrite_file(path, content)


def write_segment(directory, entry_sizes):
    """Write an entry and a hard state, as etcd does before one fsync, per size. Return the path and end."""
    records = [(RecordType.METADATA, encode_fields({1: 9, 2: 1}))]
    for index, size in enumerate(entry_sizes, start=1):
        records.append((RecordType.ENTRY, encode_fields({1: 0, 2: TERM, 3: index, 4: b"x" * size})))
        records.append((RecordType.HARD_STATE, encode_fields({1: TERM, 2: 9, 3: index - 1})))
    end = write_records(directory / WAL_PATH, records)
    return directory / WAL_PATH / end.segment_name, end.offset


def test_damage_before_the_recorded_end_never_shortens_the_log(tmp_path, small_segments):
    path, end = write_segment(tmp_path, [10, 600, 0, 33, 150])
    WalEndRecorder(tmp_path).record_end()
    assert read_wal_end(tmp_path) == (path.name, end)
    assert_whole_or_corrupt(tmp_path, path, generate_damage(path.read_bytes(), range(end + 16)))
    content = (path := tmp_path / WAL_END_FILE_NAME).read_bytes()
    assert_whole_or_corrupt(tmp_path, path, generate_damage(content, range(len(content))))


def test_damage_that_no_single_write_explains_is_detected_without_a_recorded_end(tmp_path, small_segments):
    path, end = write_segment(tmp_path, [10, 1100, 0, 33, 150])
    content = path.read_bytes()
    flips = (flip_bit(content, offset, bit) for offset in range(end) for bit in range(8))
    assert_whole_or_corrupt(tmp_path, path, flips)
    assert_whole_or_corrupt(tmp_path, path, (content[:offset] for offset in range(end)))
    _, third_write_end = write_segment(tmp_path / "prefix", [10, 1100, 0])
    for count in (8, SECTOR_BYTES, 2 * SECTOR_BYTES):
        holes = (zero_bytes(content, offset, count) for offset in range(third_write_end - count))
        assert_whole_or_corrupt(tmp_path, path, holes)


@pytest.mark.parametrize("first_size", range(300, 300 + SECTOR_BYTES, 8))
def test_any_unwritten_sectors_of_the_last_write_leave_a_readable_log(tmp_path, small_segments, first_size):
    _, synchronized_end = write_segment(tmp_path, [first_size])
    recorder = WalEndRecorder(tmp_path)
    recorder.record_end()
    shutil.rmtree(tmp_path / WAL_PATH)
    path, end = write_segment(tmp_path, [first_size, 1500])
    content = path.read_bytes()
    sectors = range(synchronized_end // SECTOR_BYTES, -(-end // SECTOR_BYTES))
    for mask in range(1, 1 << len(sectors)):
        torn_content = content
        for bit, sector in enumerate(sectors):
            torn_content = zero_bytes(torn_content, sector * SECTOR_BYTES, (mask >> bit & 1) * SECTOR_BYTES)
        overwrite_file(path, content[:synchronized_end] + torn_content[synchronized_end:])
        assert read_log(tmp_path).position.index >= 1


def test_truncation_by_a_starting_etcd_is_not_corruption(tmp_path, small_segments):
    path, end = write_segment(tmp_path, [10, 20])
    WalEndRecorder(tmp_path).record_end()
    os.truncate(path, end)
    assert read_log(tmp_path).position.index == 2


def test_damaged_bootstrap_or_promise_is_intact_or_lost(tmp_path):
    write_bootstrap(tmp_path, {"key": b"value"})
    storage = MemberStorage(tmp_path)
    storage.prepare_generation(5)
    storage.assign_ledger_id(7)
    for name, read_value, lost_value in (
        ("bootstrap", storage.read_log, None),
        ("promise.v1", storage.read_promise, 0),
    ):
        path, expected = tmp_path / "etcd" / name, read_value()
        for content in generate_damage(path.read_bytes(), range(path.stat().st_size)):
            overwrite_file(path, content)
            assert read_value() in (expected, lost_value)


async def write_keys(cluster, key_count):
    """Return all keys and values."""
    for start in range(0, key_count, 50):
        puts = (Put(f"key-{index}", b"value") for index in range(start, start + 50))
        await asyncio.gather(*(cluster.run_transaction([], [put]) for put in puts))
    await cluster.wait_until_serving(*cluster.indexes)
    return (await cluster.run_transaction([], [Get("a", "z")])).values


async def count_entries_after_snapshot(cluster, index):
    """Count by etcd's status and file names, independently of read_log."""
    status = await cluster.post_request(index, "maintenance/status")
    snapshot = max((cluster.list_member_directories(index)[-1] / SNAPSHOT_PATH).glob("*.snap"))
    return int(status["raftAppliedIndex"]) - int(snapshot.stem.split("-")[1], 16)


async def write_until_between_snapshots(cluster):
    """Write until every log has entries after its snapshot, and no snapshot is due within 100 entries."""

    async def write_and_check_counts():
        await cluster.run_transaction([], [Put("z-padding", b"")])
        counts = [await count_entries_after_snapshot(cluster, index) for index in cluster.indexes]
        return all(0 < count < SNAPSHOT_ENTRY_COUNT - 100 for count in counts)

    await wait_until_async(write_and_check_counts)


@with_etcd_cluster()
async def test_damage_to_the_log_and_snapshot_of_a_real_member_never_shortens_the_log(cluster):
    await write_keys(cluster, 1100)
    directory = cluster.list_member_directories(0)[-1]
    cluster.kill_replicas(1, 2)
    process = cluster.processes.pop(0)
    process.terminate()
    process.wait()
    end = read_wal_end(directory)
    segment, size = directory / WAL_PATH / end.segment_name, end.offset + SMALL_SEGMENT_BYTES
    os.truncate(segment, size)
    generator = random.Random(1)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(wal, "SEGMENT_BYTES", size)
        snapshot = read_log(directory).snapshot_files[0]
        for path, length in ((segment, end.offset), (snapshot, snapshot.stat().st_size)):
            offsets = [int((index + generator.random()) * length / 20) for index in range(20)]
            offsets += range(length - 128, length, 8)
            assert_whole_or_corrupt(directory, path, generate_damage(path.read_bytes(), offsets))


@with_etcd_cluster()
async def test_rotated_log_is_readable_and_its_last_segment_cannot_vanish(cluster):
    directory = cluster.list_member_directories(0)[-1]
    first_name = read_wal_end(directory).segment_name
    while len(list((directory / WAL_PATH).glob("*.wal"))) < 2:
        await cluster.run_transaction([], [Put("large", b"x" * 1_000_000)])
    await cluster.increment_counter()
    await wait_until_async(lambda: read_wal_end(directory).segment_name > first_name)
    cluster.kill_replicas(0, 1, 2)
    assert read_log(directory).position.index > 64
    max((directory / WAL_PATH).glob("*.wal")).unlink()
    with pytest.raises(IntegrityError):
        read_log(directory)


@with_etcd_cluster()
async def test_ledger_restarts_after_etcd_has_purged_the_first_segment(cluster):
    directories = [cluster.list_member_directories(index)[-1] / WAL_PATH for index in cluster.indexes]
    first_segments = [min(directory.glob("*.wal")) for directory in directories]
    while any(max(path.parent.glob("*.wal")) == path for path in first_segments):
        await cluster.run_transaction([], [Put("large", b"x" * 1_000_000)])
    # A snapshot releases the segment, and etcd deletes it within 30 s.
    expected = await write_keys(cluster, 600)
    await wait_until_async(lambda: not any(path.exists() for path in first_segments))
    await write_until_between_snapshots(cluster)
    cluster.kill_replicas(0, 1, 2)
    for index in cluster.indexes:
        log = read_log(cluster.list_member_directories(index)[-1])
        assert log.entries
        assert log.position.index > 600
    await cluster.start_and_wait(0, 1, 2)
    assert (await cluster.run_transaction([], [Get("a", "z")])).values == expected


@with_etcd_cluster()
async def test_zeroed_tails_of_the_only_two_copies_pause_the_ledger(cluster):
    cluster.kill_replicas(2)
    await cluster.run_transaction([], [Put("marker", b"only on two replicas")])
    processes = [cluster.processes.pop(index) for index in (0, 1)]
    for process in processes:
        process.terminate()
    assert [process.wait() for process in processes] == [0, 0]
    cluster.save_disk(1)
    for index in (0, 1):
        (path,) = (cluster.list_member_directories(index)[-1] / WAL_PATH).glob("*.wal")
        offset = path.read_bytes().index(b"only on two replicas")
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(1 << 16), offset - offset % SECTOR_BYTES)
    cluster.start_replicas(0, 1, 2)
    await cluster.wait_for_output(2, "absent or corrupt on ledger-0, ledger-1")
    cluster.kill_replicas(1)
    cluster.restore_disk(1)
    cluster.start_replicas(1)
    assert "marker" in (await cluster.run_transaction([], [Get("marker")])).values


@with_etcd_cluster()
async def test_damaged_database_of_the_preferred_seed_changes_no_key(cluster):
    expected = await write_keys(cluster, 600)
    generator = random.Random(2)
    for damage_content in (
        lambda content, offset: flip_bit(content, offset, 0),
        lambda content, offset: zero_bytes(content, offset - offset % 4096, 4096),
        lambda content, offset: content[:offset],
        lambda content, offset: zero_bytes(content, 0, 4096),
        lambda content, offset: zero_bytes(content, 4096, 4096),
        lambda content, offset: b"",
    ):
        cluster.kill_replicas(2, 1, 0)
        path = cluster.list_member_directories(0)[-1] / SNAPSHOT_PATH / "db"
        content = path.read_bytes()
        path.write_bytes(damage_content(content, content.rindex(b"key-%d" % generator.randrange(400))))
        await cluster.start_and_wait(0, 1, 2)
        assert (await cluster.run_transaction([], [Get("a", "z")])).values == expected

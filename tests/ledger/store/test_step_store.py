import io
import os

import pytest

from guildhall.accounting.records import compute_sha256
from guildhall.errors import InvalidInputError
from guildhall.formats.frames import encode_frames, read_frames
from guildhall.ledger.replica.core import initialize_storage
from guildhall.ledger.store.layout import (
    STEPS_PER_SEGMENT,
    get_segment_index,
    get_segment_versions,
)
from guildhall.ledger.store.step_store import StepStore
from tests.support.replica_chain import Chain
from tests.support.replica_set import corrupt_file, read_store_files

BODIES = [b"first", b"second record", b"third"]
FRAME_ENDS = [len(encode_frames(BODIES[: count + 1])) for count in range(len(BODIES))]


def decode_frames(data):
    return read_frames(io.BytesIO(data))


def test_torn_or_corrupt_frame_keeps_exactly_the_frames_before_it():
    data = encode_frames(BODIES)
    for offset in range(len(data)):
        expected = BODIES[: sum(end <= offset for end in FRAME_ENDS)]
        assert decode_frames(data[:offset]) == expected
        assert decode_frames(data[:offset] + bytes(100)) == expected
        assert decode_frames(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]) == expected


def test_segments_partition_the_model_versions():
    versions = [version for index in range(4) for version in get_segment_versions(index)]
    assert versions == list(range(3 * STEPS_PER_SEGMENT + 1))
    assert all(version in get_segment_versions(get_segment_index(version)) for version in versions)


def test_extension_appends_and_another_suffix_replaces(tmp_path):
    store = StepStore(tmp_path)
    store.write_segment(1, BODIES[:1])
    (path,) = tmp_path.rglob("records")
    inode = path.stat().st_ino
    store.write_segment(1, BODIES)
    assert (store.read_segment(1), path.stat().st_ino) == (BODIES, inode)
    store.write_segment(1, [BODIES[0], b"other"])
    assert store.read_segment(1) == [BODIES[0], b"other"]


@pytest.mark.parametrize("damage", [os.remove, lambda path: os.truncate(path, 7)])
def test_append_to_a_removed_or_truncated_segment_rewrites_it(tmp_path, damage):
    store = StepStore(tmp_path)
    store.write_segment(1, BODIES[:2])
    damage(next(tmp_path.rglob("records")))
    store.write_segment(1, BODIES)
    assert store.read_segment(1) == BODIES


def test_reads_of_corrupt_files_return_none(tmp_path):
    store = StepStore(tmp_path)
    state = initialize_storage(store, Chain().payloads[0])
    store.write_asset(b"asset")

    def read_everything():
        return [
            store.read_latest_snapshot(),
            store.read_sealed_segment(0, state.head.hash),
            store.read_blob(state.record, "weights"),
            store.read_blob(state.record, "checkpoint"),
            store.read_asset(compute_sha256(b"asset")),
        ]

    assert all(read_everything())
    assert store.read_sealed_segment(0, compute_sha256(b"another record")) is None
    for path in read_store_files(tmp_path):
        corrupt_file(tmp_path / path)
    assert read_everything() == [None] * 5


def test_size_follows_writes_and_survives_a_restart(tmp_path):
    store = StepStore(tmp_path)
    assert store.measure_size() == 0
    initialize_storage(store, Chain().payloads[0])
    store.write_asset(b"asset")
    expected = sum(map(len, read_store_files(tmp_path).values()))
    assert store.measure_size() == StepStore(tmp_path).measure_size() == expected


def test_asset_name_must_be_a_digest(tmp_path):
    with pytest.raises(InvalidInputError, match="hexadecimal"):
        StepStore(tmp_path).read_asset("../segments")

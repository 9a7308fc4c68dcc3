"""Damage, a torn tail, members' bytes and a later format are never mistaken for one another."""

import asyncio
import io
import random

import msgspec
import pytest

from guildhall.accounting.control.events import NodeDataChanged, SkillRegistered
from guildhall.formats.frames import FRAME_HEADER, encode_frames, find_intact_frames, read_frames
from guildhall.ledger.replica import scrubber, server
from guildhall.ledger.replica.core import ReplicaCore, initialize_storage
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from guildhall.ledger.store.member_index import MemberBlock, MemberIndex, TransposedSegment
from guildhall.ledger.store.step_store import StepStore
from guildhall.ledger.upgrade import upgrade_data_directory
from tests.support.replica_chain import Chain
from tests.support.replica_set import run_with_replicas

# Valid UTF-8 that is a frame with a MessagePack map. Release 0.3.0 accepted it as a dataset_digest.
FRAME_DIGEST = next(
    frame.decode()
    for frame in (encode_frames([msgspec.msgpack.encode({str(number): 0})]) for number in range(10**5))
    if frame.decode(errors="ignore").encode() == frame
)
FRAME_CHANGE = NodeDataChanged("member-0", "member-0-node", 1000, FRAME_DIGEST)
DAMAGE_FUNCTIONS = {
    "flip": lambda data, offset: data[:offset] + bytes([data[offset] ^ 2]) + data[offset + 1 :],
    "zero": lambda data, offset: (data[:offset] + bytes(16) + data[offset + 16 :])[: len(data)],
    "truncate": lambda data, offset: data[:offset],
}
# Files of one pattern are damaged together. Each kind of framed file has its own, since one can hide another.
FILE_PATTERNS = [
    "00000000/[rs]*",
    "00000001/records",
    "00000001/snapshot",
    "00000002/records",
    "*-25[67].safetensors",
    "assets/*",
]


def test_every_flipped_bit_is_damage():
    data = encode_frames([b"body"])
    for bit_index in range(8 * len(data)):
        damaged = (int.from_bytes(data) ^ 1 << bit_index).to_bytes(len(data))
        assert read_frames(io.BytesIO(damaged)) == []


def test_frame_inside_an_intact_frame_is_not_found():
    body = b"before" + FRAME_DIGEST.encode() + b"after"
    assert find_intact_frames(b"damage" + encode_frames([body])) == [body]


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
def test_store_with_a_frame_in_a_digest_opens_and_is_repaired_after_damage_at_any_offset(tmp_path, damage):
    chain, store = Chain(member_count=1), StepStore(tmp_path)
    initialize_storage(store, chain.payloads[0])
    records = [chain.append_step().record, chain.append_step(FRAME_CHANGE).record]
    store.write_segment(1, records)
    path = tmp_path / "store/segments/00000001/records"
    data = path.read_bytes()
    upgrade_data_directory(tmp_path)

    for offset in range(len(data)):
        path.write_bytes(DAMAGE_FUNCTIONS[damage](data, offset))
        store.check_formats()
    core = ReplicaCore(StepStore(tmp_path))
    core.recover_from_storage()
    core.import_records(records)
    assert path.read_bytes() == data


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
def test_member_index_with_damage_at_any_offset_is_discarded(tmp_path, damage):
    index = MemberIndex(tmp_path)
    index.write_segment(1, "hash", TransposedSegment([], 1), [MemberBlock(step_mask=b"\x60")])
    (path,) = tmp_path.glob("member-index-*/*")
    data = path.read_bytes()
    for offset in range(len(data)):
        path.write_bytes(damaged := DAMAGE_FUNCTIONS[damage](data, offset))
        assert (index.read_block(1, "hash", 0) is None) == (damaged != data)


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
def test_damage_to_each_region_of_each_file_is_repaired(tmp_path, monkeypatch, damage):
    generator = random.Random(damage)

    def list_offsets(data):
        """Return an offset in the magic number, length, checksum and body, and in the last frame's header."""
        last_start = max(0, data.rfind(b"GHL1"))
        body_offset = generator.randrange(FRAME_HEADER.size, len(data))
        return [3, 4, generator.randrange(8, FRAME_HEADER.size), body_offset, last_start + 3, len(data) - 1]

    async def run_scenario(replicas):
        await replicas.commit_steps(STEPS_PER_SEGMENT)
        probe = await replicas.client.put_asset(b"samples of the probe")
        for change in (SkillRegistered("skill", probe, 1), FRAME_CHANGE):
            await replicas.metadata.append_change(change)
        await replicas.commit_steps(3)
        expected = await replicas.wait_until_identical()
        for pattern in FILE_PATTERNS:
            paths = sorted(path for path in expected if path.match(pattern))
            assert paths
            for offsets in zip(*(list_offsets(expected[path]) for path in paths), strict=True):
                await replicas.stop_replicas("ledger-0")
                for path, offset in zip(paths, offsets, strict=True):
                    (tmp_path / "ledger-0" / path).write_bytes(
                        DAMAGE_FUNCTIONS[damage](expected[path], offset)
                    )
                await asyncio.to_thread(upgrade_data_directory, tmp_path / "ledger-0")
                await replicas.start_replicas("ledger-0")
                assert await replicas.wait_until_identical() == expected

    monkeypatch.setattr(server, "POLL_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(server, "REPAIR_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(scrubber, "MIN_IDLE_RATIO", 0)
    run_with_replicas(tmp_path, run_scenario)

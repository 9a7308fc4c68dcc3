"""Older snapshots store only the changes of the control state, and damage to a base is repaired."""

import contextlib
import dataclasses
import math
import random

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import Event, TokenIssued
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.records import create_head, encode_record
from guildhall.errors import UnavailableError
from guildhall.formats.snapshots import compress_control, decompress_control
from guildhall.ledger.control.record_budget import measure_change
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from guildhall.ledger.store.state import advance_state
from guildhall.ledger.store.step_store import WHOLE_SNAPSHOT_COUNT, StepStore
from tests.support.replica_chain import Chain
from tests.support.replica_set import corrupt_file, run_with_replicas
from tests.support.waiting import wait_until_async

SEGMENT_COUNT = 64
TOKENS = [TokenIssued(random.Random(seed).randbytes(32).hex(), "member", "member-0") for seed in range(100)]


def write_snapshots(directory, changes_by_segment, segment_count=SEGMENT_COUNT):
    """Write snapshots without their records, and return the store and the control state of each."""
    chain, store, controls = Chain(), StepStore(directory), []
    state = advance_state(None, chain.payloads[0].record)
    for segment_index in range(segment_count):
        log = enumerate(changes_by_segment.get(segment_index, ()), state.control.sequence + 1)
        record = replace(state.record, step=segment_index * STEPS_PER_SEGMENT - 1, events=())
        state = dataclasses.replace(
            state,
            head=create_head(record, encode_record(record)),
            encoded_record=encode_record(record),
            control=apply_events(state.control, (Event(*each) for each in log)),
        )
        store.write_snapshot(state)
        controls.append(state.control)
    return store, controls


def get_path(directory, segment_index):
    return directory / f"store/segments/{segment_index:08d}/snapshot"


@pytest.mark.parametrize("segment_index", [0, 1, 21])
def test_snapshots_repeat_a_change_only_logarithmically_often(tmp_path, segment_index):
    write_snapshots(tmp_path / "empty", {})
    store, controls = write_snapshots(tmp_path / "tokens", {segment_index: TOKENS})
    assert [store.read_snapshot(index).control for index in range(SEGMENT_COUNT)] == controls
    added_bytes = StepStore(tmp_path / "tokens").measure_size() - StepStore(tmp_path / "empty").measure_size()
    copy_count = math.log2(SEGMENT_COUNT) + WHOLE_SNAPSHOT_COUNT
    # The incompressible part of a token is its digest of 32 bytes.
    assert added_bytes <= len(TOKENS) * min(copy_count * 48, 2 * measure_change(TOKENS[0]))


def test_latest_snapshots_depend_on_no_other(tmp_path):
    store, controls = write_snapshots(tmp_path, {3: TOKENS}, segment_count=8)
    for segment_index in [*range(6), 7]:
        corrupt_file(get_path(tmp_path, segment_index))
    assert store.read_latest_snapshot().control == controls[6]


def test_damage_is_attributed_to_the_snapshot_that_a_repair_must_rebuild(tmp_path):
    store, _ = write_snapshots(tmp_path / "own", {3: TOKENS}, segment_count=10)
    write_snapshots(tmp_path / "other", {3: TOKENS[::-1]}, segment_count=10)
    path = get_path(tmp_path / "own", 4)
    path.write_bytes(path.read_bytes()[:-1])
    assert store.read_snapshot_summary(4) is None
    assert (store.read_snapshot(7), store.find_damaged_snapshot(7)) == (None, 4)
    # A later release can rebuild a base with other bytes, which invalidates the deltas against it.
    path.write_bytes(get_path(tmp_path / "other", 4).read_bytes())
    assert (store.read_snapshot(7), store.find_damaged_snapshot(7)) == (None, 6)


def test_base_that_every_replica_has_lost_is_rebuilt_from_the_records(tmp_path):
    async def run_scenario(replicas):
        await replicas.metadata.append_change(TOKENS[0])
        await replicas.commit_steps(5 * STEPS_PER_SEGMENT + 1, group_size=120)
        expected = await replicas.wait_until_identical()
        for path in tmp_path.glob("*/store/segments/00000002/snapshot"):
            path.unlink()

        async def read_control():
            with contextlib.suppress(UnavailableError):
                return await replicas.client.get_control_state(replicas.head, 3 * STEPS_PER_SEGMENT)

        assert await wait_until_async(read_control) == replicas.chain.control
        assert await replicas.wait_until_identical() == expected

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.parametrize("mebibyte_count", [15, 24])
def test_delta_of_a_large_control_state_holds_only_its_change(mebibyte_count):
    base = random.Random(0).randbytes(mebibyte_count << 19).hex().encode()
    state = base[:1000] + b"an insertion shifts the rest" + base[1000:]
    delta = compress_control(state, base)
    assert len(delta) <= 16 << 10
    assert decompress_control(delta, base) == state

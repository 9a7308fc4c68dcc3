import errno
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.entries import Reason, Status, encode_entries
from guildhall.accounting.records import CHECKPOINT_INTERVAL
from guildhall.errors import ConflictError, FencedError, IntegrityError, UnavailableError
from guildhall.ledger.replica.core import (
    MAX_UNCOMMITTED_STEPS,
    BehindHeadError,
    MissingWeightsError,
    ReplicaCore,
    initialize_storage,
)
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from guildhall.ledger.store.step_store import StepStore
from tests.support.replica_chain import Chain, edit_record

INCARNATION = 7


@pytest.fixture
def chain(tmp_path):
    chain = Chain()
    initialize_storage(StepStore(tmp_path), chain.payloads[0])
    return chain


def start_core(directory, epoch=1):
    core = ReplicaCore(StepStore(directory))
    core.recover_from_storage()
    core.register_incarnation(INCARNATION, epoch)
    return core


def import_steps(core, chain, step_count):
    core.import_records([payload.record for payload in chain.append_steps(step_count)])


def test_no_acknowledgement_before_registration(tmp_path, chain):
    core = ReplicaCore(StepStore(tmp_path))
    core.recover_from_storage()
    with pytest.raises(UnavailableError, match="incarnation"):
        core.store_payloads(1, chain.head, chain.append_steps(1))


def test_storing_is_idempotent_across_a_restart_and_commits_nothing(tmp_path, chain):
    payloads = chain.append_steps(10)
    for count in (4, 10, 10, 2):
        core = start_core(tmp_path)
        assert core.store_payloads(1, chain.heads[0], payloads[:count]) == INCARNATION
        assert core.committed_version == 0
    core.mark_committed(chain.head)
    assert core.get_state(10).totals.balances.get_totals(1) == chain.sum_scores(1, 10)


def test_lower_epoch_is_fenced_by_a_request_and_by_registration(tmp_path, chain):
    stale_payloads = chain.create_fork().append_steps(1)
    core = start_core(tmp_path)
    core.store_payloads(2, chain.heads[0], chain.append_steps(1, epoch=2))
    for fenced_core in (core, start_core(tmp_path, epoch=2)):
        with pytest.raises(FencedError):
            fenced_core.store_payloads(1, chain.heads[0], stale_payloads)


@pytest.mark.parametrize("committed_count", [2, STEPS_PER_SEGMENT - 2])
def test_new_epoch_replaces_only_the_uncommitted_suffix(tmp_path, chain, committed_count):
    core = start_core(tmp_path)
    for _ in range(committed_count // 2):
        core.store_payloads(1, chain.head, chain.append_steps(2))
    head, aborted = chain.head, chain.create_fork()
    core.store_payloads(1, head, aborted.append_steps(5))
    core.store_payloads(2, head, chain.append_steps(1, epoch=2))
    for checked_core in (core, start_core(tmp_path)):
        for aborted_head in aborted.heads[-5:]:
            with pytest.raises(BehindHeadError):
                checked_core.mark_committed(aborted_head)
        checked_core.mark_committed(chain.head)
        version = committed_count + 1
        assert checked_core.get_state(version).totals.balances.get_totals(0) == chain.sum_scores(0, version)


def test_committed_step_cannot_be_replaced(tmp_path, chain):
    core, fork = start_core(tmp_path), chain.create_fork()
    core.store_payloads(1, chain.head, chain.append_steps(1))
    core.mark_committed(chain.head)
    with pytest.raises(ConflictError, match="is committed"):
        core.store_payloads(2, fork.head, fork.append_steps(1, epoch=2))
    assert start_core(tmp_path).get_state(1).head == chain.head


def test_one_epoch_cannot_store_two_payloads_for_a_step(tmp_path, chain):
    core, payload = start_core(tmp_path), chain.append_step()
    core.store_payloads(1, chain.heads[0], [payload])
    with pytest.raises(ConflictError, match="another step"):
        core.store_payloads(1, chain.heads[0], [edit_record(payload, timestamp=1.0)])


def edit_first_entry(chain, **fields):
    entries = chain.entries[-1].copy()
    for name, value in fields.items():
        entries[name][0] = value
    return edit_record(chain.payloads[-1], entries=encode_entries(entries))


INVALID_PAYLOADS = {
    "parent_hash": lambda chain: edit_record(chain.payloads[-1], parent_hash="0" * 64),
    "epoch=5": lambda chain: edit_record(chain.payloads[-1], epoch=5),
    "weights with sha256": lambda chain: replace(chain.payloads[-1], weights=chain.payloads[0].weights),
    "checkpoint with sha256": lambda chain: replace(chain.payloads[-1], checkpoint=b"other"),
    "requires a checkpoint": lambda chain: replace(chain.payloads[-1], checkpoint=None),
    "2 entries": lambda chain: edit_record(chain.payloads[-1], entries=encode_entries(chain.entries[-1][1:])),
    "pinned version": lambda chain: edit_first_entry(chain, profile_version=0),
    "fingerprints": lambda chain: edit_first_entry(chain, status=Status.SKIPPED, reason=Reason.LATE, score=0),
}


@pytest.mark.parametrize("message", INVALID_PAYLOADS)
def test_invalid_payload_rejects_its_whole_group(tmp_path, chain, message):
    core = start_core(tmp_path)
    valid_payloads = chain.append_steps(CHECKPOINT_INTERVAL - 1)
    chain.append_step(ProfileEdited("member-0", 1, ()))
    with pytest.raises(IntegrityError, match=message):
        core.store_payloads(1, chain.heads[0], [*valid_payloads, INVALID_PAYLOADS[message](chain)])
    assert core.get_state(1) is None


@pytest.mark.parametrize("failing_call", range(4))
def test_failed_fsync_is_not_acknowledged_and_a_retry_succeeds(tmp_path, chain, monkeypatch, failing_call):
    core = start_core(tmp_path)
    core.store_payloads(1, chain.head, chain.append_steps(1))
    head, payloads, descriptors = chain.head, chain.append_steps(2), []

    def fail_one_fsync(descriptor):
        descriptors.append(descriptor)
        if len(descriptors) == failing_call + 1:
            raise OSError(errno.EIO, "injected")

    monkeypatch.setattr(os, "fsync", fail_one_fsync)
    with pytest.raises(OSError, match="injected"):
        core.store_payloads(1, head, payloads)
    assert core.get_state(2) is None
    assert core.store_payloads(1, head, payloads) == INCARNATION
    assert start_core(tmp_path).get_state(3).head == chain.head


def test_group_is_written_before_its_first_fsync_and_its_records_last(tmp_path, chain, monkeypatch):
    core = start_core(tmp_path)
    core.store_payloads(1, chain.head, chain.append_steps(1))
    calls = []

    def record_fsync(descriptor):
        path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))
        calls.append((path.stem, len(list(tmp_path.rglob("weights-*")))))

    monkeypatch.setattr(os, "fsync", record_fsync)
    core.store_payloads(1, chain.head, chain.append_steps(3))
    assert calls == [(name, 5) for name in ("weights-2", "weights-3", "weights-4", "00000001", "records")]


def test_restart_after_a_torn_write_keeps_the_complete_records(tmp_path, chain):
    payloads = chain.append_steps(3)
    start_core(tmp_path).store_payloads(1, chain.heads[0], payloads)
    path = max(tmp_path.rglob("records"))
    os.truncate(path, path.stat().st_size - 5)
    core = start_core(tmp_path)
    assert (core.get_state(2).head, core.get_state(3)) == (chain.heads[2], None)
    core.store_payloads(1, chain.heads[2], payloads[2:])
    assert start_core(tmp_path).get_state(3).head == chain.head


def test_imported_records_replace_an_aborted_suffix_and_lack_weights(tmp_path, chain):
    core = start_core(tmp_path)
    core.store_payloads(1, chain.head, chain.create_fork().append_steps(4))
    core.import_records([payload.record for payload in chain.append_steps(2, epoch=2)])
    assert (core.committed_version, core.get_state(2).head, core.get_state(3)) == (2, chain.head, None)
    with pytest.raises(MissingWeightsError):
        core.store_payloads(2, chain.head, chain.append_steps(1, epoch=2))


def test_catch_up_keeps_acknowledged_steps_that_extend_it(tmp_path, chain):
    core, payloads = start_core(tmp_path), chain.append_steps(4)
    core.store_payloads(1, chain.heads[0], payloads)
    core.import_records([payload.record for payload in payloads[:2]])
    core.install_snapshot(core.get_state(0))
    assert (core.committed_version, core.get_state(4).head) == (2, chain.head)


def test_uncommitted_suffix_is_bounded(tmp_path, chain):
    with pytest.raises(UnavailableError, match="beyond the committed"):
        start_core(tmp_path).store_payloads(1, chain.head, chain.append_steps(MAX_UNCOMMITTED_STEPS + 1))


def test_restart_without_snapshots_replays_the_records(tmp_path, chain):
    version = 2 * STEPS_PER_SEGMENT + 10
    import_steps(start_core(tmp_path), chain, version)
    snapshots = {path: path.read_bytes() for path in tmp_path.rglob("snapshot")}
    for path in snapshots:
        path.unlink()
    core = start_core(tmp_path)
    core.mark_committed(chain.head)
    core.write_due_snapshots()
    assert core.get_state(version).totals.balances.get_totals(2) == chain.sum_scores(2, version)
    assert len(snapshots) == 3
    assert {path: path.read_bytes() for path in snapshots} == snapshots

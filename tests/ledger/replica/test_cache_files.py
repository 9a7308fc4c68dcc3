"""What a restarted replica takes from its cache files, and that it never takes another history's."""

import shutil

import pytest

from guildhall.errors import UnavailableError
from guildhall.ledger.replica import history as history_module
from guildhall.ledger.replica.core import ReplicaCore, initialize_storage
from guildhall.ledger.replica.history import History
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from guildhall.ledger.store.step_store import StepStore
from guildhall.ledger.store.totals import StoredTotals
from tests.support.replica_chain import Chain
from tests.support.replica_set import corrupt_file

MONTH_END = 100


@pytest.fixture(scope="module")
def chains():
    chain = Chain()
    abandoned_chain = chain.create_fork()
    abandoned_chain.append_steps(1, epoch=2)
    abandoned_chain.append_steps(3 * STEPS_PER_SEGMENT, epoch=2)
    chain.append_steps(3 * STEPS_PER_SEGMENT + 1)
    return chain, abandoned_chain


def start_history(directory):
    core = ReplicaCore(store := StepStore(directory))
    core.recover_from_storage()
    return History(core, store)


def write_history(directory, chain):
    """Return the totals at MONTH_END."""
    initialize_storage(StepStore(directory), chain.payloads[0])
    history = start_history(directory)
    history.core.import_records([payload.record for payload in chain.payloads[1:]])
    history.store_segment_hashes()
    history.load_month_end(MONTH_END)
    return StoredTotals.from_boundary(history.get_totals(MONTH_END))


def test_old_version_is_readable_before_the_later_segments_are_verified(tmp_path, monkeypatch, chains):
    write_history(tmp_path, chains[0])
    monkeypatch.setattr(history_module, "MAX_LINKED_SEGMENTS_PER_READ", 0)
    assert start_history(tmp_path).get_record(5) == chains[0].payloads[5].record


def test_month_end_needs_no_replay_after_a_restart(tmp_path, monkeypatch, chains):
    expected = write_history(tmp_path, chains[0])
    history = start_history(tmp_path)
    monkeypatch.setattr(history, "decode_record", None)
    assert StoredTotals.from_boundary(history.get_totals(MONTH_END)) == expected
    assert history.get_pay_rules(MONTH_END) == chains[0].control.pay_rules


@pytest.mark.parametrize("is_foreign", [False, True])
def test_damaged_or_foreign_files_are_ignored(tmp_path, monkeypatch, chains, is_foreign):
    expected = write_history(tmp_path, chains[0])
    (cache_directory,) = tmp_path.glob("store/cache-*")
    if is_foreign:
        assert write_history(tmp_path / "abandoned", chains[1]) != expected
        shutil.copytree(
            tmp_path / "abandoned/store" / cache_directory.name, cache_directory, dirs_exist_ok=True
        )
    else:
        for path in cache_directory.iterdir():
            corrupt_file(path)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="not verified"):
        patch.setattr(history_module, "MAX_LINKED_SEGMENTS_PER_READ", 0)
        start_history(tmp_path).get_record(5)
    assert StoredTotals.from_boundary(start_history(tmp_path).get_totals(MONTH_END)) == expected

import pytest

from guildhall.errors import ConflictError
from guildhall.ledger.etcd.log_files.raft_log import WAL_PATH, RaftLog, create_seed_log
from guildhall.ledger.etcd.supervisor.bootstrap import write_bootstrap
from guildhall.ledger.etcd.supervisor.generations import create_cluster_id, derive_member_id
from guildhall.ledger.etcd.supervisor.storage import MemberStorage
from tests.support.etcd_simulation import create_topology

CLUSTER_ID = create_cluster_id(7, 1)


@pytest.fixture
def storage(tmp_path):
    write_bootstrap(tmp_path, {"key": b"value"})
    return MemberStorage(tmp_path)


def create_seed(storage):
    member_id = derive_member_id(CLUSTER_ID, "a")
    log = create_seed_log(storage.read_log(), CLUSTER_ID, member_id, create_topology(3).replicas)
    return log, storage.create_member_directory(log)


def test_old_log_is_kept_through_interrupted_replacements(storage, tmp_path):
    log, _ = create_seed(storage)
    for member_id in (1, 2, 3):
        storage.prepare_generation(1)
        storage.create_member_directory(RaftLog(CLUSTER_ID, member_id))
        assert storage.read_log() == log
        assert len(list(tmp_path.glob("etcd/member-*"))) == 2


def test_corrupt_log_is_not_replaced_by_an_older_one(storage, tmp_path):
    _, directory = create_seed(storage)
    next((directory / WAL_PATH).iterdir()).write_bytes(b"\xff" * 64)
    for member_id in (1, 2, 3):
        storage.prepare_generation(1)
        storage.create_member_directory(RaftLog(CLUSTER_ID, member_id))
    assert storage.read_log() is None
    assert (tmp_path / "etcd" / "bootstrap").exists()
    assert len(list(tmp_path.glob("etcd/member-*"))) == 2


def test_used_bootstrap_is_deleted_and_cannot_be_written_again(storage, tmp_path):
    _, directory = create_seed(storage)
    storage.confirm_member(directory)
    assert set((tmp_path / "etcd").iterdir()) == {directory, tmp_path / "etcd" / "promise.v1"}
    with pytest.raises(ConflictError, match="already holds an etcd member"):
        write_bootstrap(tmp_path, {})


def test_corrupt_bootstrap_counts_as_lost(storage, tmp_path):
    path = tmp_path / "etcd" / "bootstrap"
    path.write_bytes(path.read_bytes().replace(b"\x05value", b"\x05Value"))
    assert storage.read_log() is None


def test_promise_never_decreases_and_is_ignored_if_corrupt(storage, tmp_path):
    storage.prepare_generation(5)
    storage.prepare_generation(3)
    assert storage.read_promise() == 5
    path = tmp_path / "etcd" / "promise.v1"
    path.write_bytes(b"9" + path.read_bytes())
    assert storage.read_promise() == 0

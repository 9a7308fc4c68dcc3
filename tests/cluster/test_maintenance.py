"""Follows docs/deployment.md on a local cluster. test_deployment.py follows its other sections."""

import pytest
from msgspec.structs import replace

from guildhall.cluster.local import LocalCluster
from guildhall.cluster.local_changes import change_local_cluster
from guildhall.cluster.reconfiguration import plan_next_version
from guildhall.config import Endpoint
from guildhall.errors import InvalidInputError
from guildhall.ledger.etcd.supervisor.membership import Membership
from guildhall.ledger.etcd.supervisor.transitions import ReplicaState
from guildhall.ledger.training.leadership import LeaderStatus
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.docs import DocumentRunner, extract_code_blocks
from tests.support.etcd_simulation import create_configuration
from tests.support.waiting import wait_until

PAGE = "docs/deployment.md"


def test_training_continues_on_other_replicas_and_another_worker(tmp_path):
    spec = create_test_spec(
        1,
        1,
        orchestrator_count=1,
        worker_count=1,
        api_count=1,
        overrides={"orchestrator": {"min_step_interval_seconds": 1}},
    )
    with run_cluster(tmp_path / "cluster", spec) as cluster, cluster.create_client("auditor") as client:
        version = wait_for_steps(cluster, 2)
        first_step, api_pid = client.get_step(0), cluster.get_pid("api-0")

        # Each command gets its own timeout.
        (script,) = extract_code_blocks(PAGE)["On a local cluster"]
        for line in script.splitlines():
            result = DocumentRunner(PAGE, tmp_path).run_script(line)
            assert result.returncode == 0, result.stdout + result.stderr

        cluster = LocalCluster(cluster.directory)
        assert cluster.get_pid("api-0") not in (None, api_pid)
        assert not cluster.list_retired_names()
        # Only the two new replicas are left.
        cluster.kill_process("ledger-2")
        wait_until(lambda: client.get_step(wait_for_steps(cluster, 2) - 1).entries[0].status == "applied")
        health = client.get_health()
        assert [replica.name for replica in health.replicas] == ["ledger-2", "ledger-3", "ledger-4"]
        assert [worker.name for worker in health.workers] == ["worker-1"]
        assert client.get_step(0) == first_step
        assert all(client.download_weights(old_version) for old_version in range(version + 1))


@pytest.mark.parametrize(
    ("added_roles", "removed_names", "expected_message"),
    [
        (["ledger"], [], "4 ledger roles"),
        ([], ["api-0", "api-1"], "role='api'"),
        (["agent"], [], "cannot be"),
    ],
)
def test_invalid_change_writes_no_file(tmp_path, added_roles, removed_names, expected_message):
    LocalCluster.create(tmp_path, create_test_spec(1, 1))
    paths = set(tmp_path.rglob("*"))
    with pytest.raises(InvalidInputError, match=expected_message):
        change_local_cluster(tmp_path, added_roles, removed_names, print)
    assert set(tmp_path.rglob("*")) == paths


@pytest.mark.parametrize(
    ("live_workers", "warming_workers", "is_removed"),
    [("xyz", "", True), ("xyz", "y", False), ("xz", "", False), ("x", "", True), ("", "", False)],
)
def test_connected_worker_is_removed_only_once_the_desired_ones_train(
    live_workers, warming_workers, is_removed
):
    workers = tuple(Endpoint(name=name, host=name, port=1) for name in "xyz")
    current = replace(create_configuration(3), version=2, workers=workers)
    status = LeaderStatus(live_workers=tuple(live_workers), warming_workers=tuple(warming_workers))
    states = dict.fromkeys("abc", ReplicaState(2, 2, is_member_serving=True))
    successor = plan_next_version(
        Membership(current, 0, 0, {}), replace(current, workers=workers[:2]), states, status
    )
    if is_removed:
        assert successor == replace(current, version=3, workers=workers[:2])
    else:
        assert successor.reason.startswith("z stays until the leader can use")

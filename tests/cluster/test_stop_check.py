import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from guildhall.cluster import stop_check
from guildhall.cluster.readiness import Readiness, wait_for_replicas
from guildhall.errors import ConflictError
from tests.support.cluster import create_test_spec, run_cluster
from tests.support.commands import run_guildhall
from tests.support.etcd_simulation import create_topology

TOPOLOGY = create_topology(3, [f"ledger-{index}" for index in range(3)])


def test_down_refuses_the_replica_that_the_quorum_needs(tmp_path):
    spec = create_test_spec(1, 1, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path, spec) as cluster:
        assert not asyncio.run(wait_for_replicas(cluster.admin_config, cluster.list_names("ledger"), 120))
        run_guildhall("ledger", "check-stop", "--config", cluster.get_config_path("ledger-0"))
        run_guildhall("cluster", "down", tmp_path, "--name", "ledger-0")
        names = ("--name", "ledger-1", "--name", "worker-0")
        refusal = run_guildhall("host", "down", tmp_path, *names, expected_exit_code=1)
        assert "start or repair ledger-0" in refusal.stderr
        assert cluster.get_pid("ledger-1") and cluster.get_pid("worker-0")
        run_guildhall("host", "down", tmp_path, *names, "--force")
        run_guildhall("host", "down", tmp_path, "--name", "ledger-2")
        assert not any(map(cluster.get_pid, cluster.list_names("ledger")))


def test_replicas_of_another_release_count_as_running_while_their_etcd_members_serve(monkeypatch):
    states = {f"ledger-{index}": Readiness(None, is_member_serving=index < 2) for index in range(3)}
    monkeypatch.setattr(stop_check, "fetch_readiness", AsyncMock(return_value=states))
    config = Mock(topology=TOPOLOGY)
    monkeypatch.setattr(stop_check, "REJOIN_TIMEOUT", 0)
    with pytest.raises(ConflictError, match="--force"):
        asyncio.run(stop_check.check_replicas_may_stop(config, ["ledger-1"]))


@pytest.mark.parametrize("late_poll_indexes", [{0, 1}, set(range(1, 100))])
def test_replica_that_misses_some_requests_counts_as_running(monkeypatch, late_poll_indexes):
    def create_states(poll_index):
        is_serving = {"ledger-0": False, "ledger-1": True, "ledger-2": poll_index not in late_poll_indexes}
        return {name: Readiness(None, is_member_serving=value) for name, value in is_serving.items()}

    monkeypatch.setattr(stop_check, "fetch_readiness", AsyncMock(side_effect=map(create_states, range(100))))
    config = Mock(topology=TOPOLOGY)
    monkeypatch.setattr(stop_check, "REJOIN_TIMEOUT", 1)
    with pytest.raises(ConflictError, match="--force"):
        asyncio.run(stop_check.check_replicas_may_stop(config, ["ledger-1"]))

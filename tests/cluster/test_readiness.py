import asyncio
import shutil

import pytest

from guildhall.cluster import local
from guildhall.cluster.readiness import wait_for_replicas
from guildhall.errors import UnavailableError
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.commands import run_guildhall


def test_replica_may_stop_as_soon_as_up_has_restarted_another_with_an_empty_disk(tmp_path):
    with run_cluster(tmp_path, create_test_spec(2, 1)) as cluster:
        version = wait_for_steps(cluster, 3)
        for name in cluster.list_names("ledger"):
            cluster.kill_process(name)
            shutil.rmtree(cluster.get_data_directory(name))
            run_guildhall("cluster", "up", tmp_path)
        cluster.kill_process("ledger-0")
        assert wait_for_steps(cluster, 1) > version
        with cluster.create_client("auditor") as client:
            assert all(client.download_weights(old_version) for old_version in range(version + 1))


def test_replica_that_does_not_rejoin_is_reported(tmp_path):
    config = local.LocalCluster.create(tmp_path, create_test_spec(1, 1)).admin_config
    assert asyncio.run(wait_for_replicas(config, ["ledger-1", "api-0"], timeout_seconds=0.1)) == ["ledger-1"]


def test_start_logs_why_the_api_does_not_answer(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(local, "WARNING_INTERVAL_SECONDS", 0.0)
    monkeypatch.setattr(local, "START_TIMEOUT_SECONDS", 5.0)
    cluster = local.LocalCluster.create(tmp_path, create_test_spec(1, 1))
    with pytest.raises(UnavailableError, match="did not answer"):
        cluster.start([])
    assert "Still waiting for the API: cannot connect" in caplog.text

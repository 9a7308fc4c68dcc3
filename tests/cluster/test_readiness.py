import asyncio
import json
import math
import shutil

import psutil
import pytest

from guildhall.cli import host
from guildhall.cluster import local
from guildhall.cluster.readiness import fetch_readiness, wait_for_replicas
from guildhall.errors import UnavailableError
from guildhall.ledger.data_directory import lock_data_directory
from guildhall.ledger.replication import replica_group
from guildhall.wire.protocols import WireProtocol
from tests.support import blocked_repair
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.signals import suspend_processes
from tests.support.waiting import wait_until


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
    problems = asyncio.run(wait_for_replicas(config, ["ledger-1", "api-0"], timeout_seconds=0.1))
    assert list(problems) == ["ledger-1"]
    assert problems["ledger-1"].startswith("unreachable: ")


def fetch_problems(cluster):
    states = asyncio.run(fetch_readiness(cluster.admin_config.topology, cluster.admin_config.tls))
    return [state.problem if state.status else "unreachable" for state in states.values()]


def test_replica_with_pending_repairs_is_not_ready_for_any_command(tmp_path, monkeypatch, capsys):
    blocking_file = tmp_path / "block-repairs"
    monkeypatch.setenv(blocked_repair.FILE_VARIABLE, str(blocking_file))
    spec = create_test_spec(1, 1, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        version = wait_for_steps(cluster, 3)
        cluster.stop(["orchestrator-0", "ledger-0"])
        shutil.rmtree(cluster.get_data_directory("ledger-0"))
        blocking_file.touch()
        cluster.start(["ledger-0"], main_module=blocked_repair.__name__)
        wait_until(lambda: fetch_problems(cluster) == ["repairing", None, None])
        option = ("--config", cluster.get_config_path("ledger-1"))
        assert "repairing" in run_guildhall("ledger", "status", *option).stdout
        monkeypatch.setattr(host, "REJOIN_TIMEOUT_SECONDS", 0)
        host.wait_for_processes(cluster, ["ledger-0"])
        assert "ledger-0 is not ready yet" in capsys.readouterr().err
        refusal = run_guildhall("host", "down", cluster.directory, "--name=ledger-1", expected_exit_code=1)
        assert "ledger-0 (repairing)" in refusal.stderr
        cluster.stop(["ledger-1"])
        wait_until(lambda: fetch_problems(cluster) == ["repairing", "unreachable", None])
        run_guildhall("ledger", "status", *option, expected_exit_code=1)
        assert "only copy" in run_guildhall("ledger", "replace", *option, expected_exit_code=1).stderr

        blocking_file.unlink()
        wait_until(lambda: fetch_problems(cluster) == [None, "unreachable", None])
        run_guildhall("ledger", "replace", *option)
        assert not run_guildhall("host", "up", cluster.directory, "--name=ledger-1").stderr
        assert len(list(cluster.get_data_directory("ledger-1").glob("store/**/*weights*"))) > version


def test_status_fails_while_two_etcd_members_hang(tmp_path):
    with local.LocalCluster.create(tmp_path, create_test_spec(1, 1)) as cluster:
        cluster.start_processes(cluster.list_names("ledger"))
        wait_until(lambda: fetch_problems(cluster) == [None] * 3)
        for name in ("ledger-1", "ledger-2"):
            (etcd_process,) = psutil.Process(cluster.get_pid(name)).children()
            suspend_processes(etcd_process)
        option = ("--config", cluster.get_config_path("ledger-0"))
        result = run_guildhall("ledger", "status", "--json", *option, expected_exit_code=1)
        assert "the etcd member of ledger-1 is not serving" in result.stdout


def test_host_up_fails_if_its_replica_exits_and_does_not_wait_for_other_hosts(tmp_path):
    with local.LocalCluster.create(tmp_path, create_test_spec(1, 1)) as cluster:
        with lock_data_directory(cluster.get_data_directory("ledger-0")):
            result = run_guildhall("host", "up", tmp_path, "--name=ledger-0", expected_exit_code=1)
        assert "ledger-0 exited" in result.stderr
        assert "ledger-0 is not ready yet" in run_guildhall("host", "up", tmp_path, "--name=ledger-0").stderr
        assert asyncio.run(wait_for_replicas(cluster.admin_config, ["ledger-0"], timeout_seconds=math.inf))


def test_cluster_up_does_not_wait_for_an_api_that_cannot_answer(tmp_path):
    with local.LocalCluster.create(tmp_path, create_test_spec(1, 1, api_count=1)) as cluster:
        output = run_guildhall("cluster", "up", tmp_path, "--name=ledger-0").stdout
        assert "These are stopped: ledger-1, ledger-2, api-0." in output
        output = run_guildhall("cluster", "up", tmp_path, "--name=ledger-1", "--name=ledger-2").stdout
        assert "These are stopped: api-0." in output
        assert "the dashboard answer at" in run_guildhall("cluster", "up", tmp_path, "--name=api-0").stdout
        assert cluster.admin.is_api_ready(cluster.admin.api_urls[0])
        assert not asyncio.run(wait_for_replicas(cluster.admin_config, cluster.list_names("ledger"), 120))
        cluster.stop(["ledger-2"])
        wait_until(lambda: not cluster.list_missing_api_dependencies(["api-0"]))
        cluster.stop()
        names = "--name=ledger-0", "--name=ledger-1", "--name=api-0"
        assert "These are stopped: ledger-2." in run_guildhall("cluster", "up", tmp_path, *names).stdout
        # A majority runs, but it awaits the recovery.
        assert cluster.list_missing_api_dependencies(["api-0"]) == ["ledger-2"]


def test_json_status_says_why_a_replica_is_unreachable(tmp_path):
    cluster = local.LocalCluster.create(tmp_path, create_test_spec(1, 1))
    option = ("--config", cluster.get_config_path("ledger-0"))
    result = run_guildhall("ledger", "status", "--json", *option, expected_exit_code=1)
    assert json.loads(result.stdout) == dict.fromkeys(cluster.list_names("ledger"))
    assert "ledger-1 is unreachable: cannot connect to ledger-1" in result.stderr


def test_start_logs_why_the_api_does_not_answer(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(local, "WARNING_INTERVAL_SECONDS", 0.0)
    monkeypatch.setattr(local, "START_TIMEOUT_SECONDS", 5.0)
    cluster = local.LocalCluster.create(tmp_path, create_test_spec(1, 1))
    with pytest.raises(UnavailableError, match="did not answer"):
        cluster.start([])
    assert "Still waiting for the API: cannot connect" in caplog.text


def test_replica_of_another_release_is_reported_with_its_protocol_version(tmp_path, monkeypatch):
    with local.LocalCluster.create(tmp_path, create_test_spec(1, 1)) as cluster:
        cluster.start_processes(["ledger-0"])
        monkeypatch.setattr(replica_group, "REPLICA_PROTOCOL", WireProtocol("replica", 99))
        config = cluster.admin_config

        def get_problem():
            return asyncio.run(fetch_readiness(config.topology, config.tls))["ledger-0"].problem

        wait_until(lambda: "expected 99 on the replica link" in get_problem())
